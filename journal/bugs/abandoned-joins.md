# Two abandoned starts blocked an invitation

**Found by** an independent tester of the guards.

**Symptom.** The third key of an unused invitation never joined, and was told that the invitation was used.

**Cause.** Each peer kept the first two keys of a credential until it restarted.

**Fix.** A new key replaces one that has been silent for an epoch, and at least 10 s. A valid credential gets no refusal.
Replacing at once was rejected: each key has its own inbound quota, so one invitation could have filled any window.

**Cost.** The third key may wait for its next introduction, one minute.

**Test.** `test_third_key_of_an_invitation_replaces_only_a_silent_one` in `tests/sync/test_ticket_holders.py`.
