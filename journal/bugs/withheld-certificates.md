# Withheld prepare certificates failed round after round

**Found by** the review of the [default block](../default-block.md), and first shown by a scripted behavior: two hostile aggregators of 16
nodes complete certificates in secret, and release each to a quarter of the voters just before their next vote.

**Symptom.** Of six seeds, three stalled, and the others needed views 4, 9 and 13 (simulated). A release when the view opens did no harm.

**Cause.** The victims changed their lock, and refused the honest leader's block. The other votes and the attackers' own then made the
next secret certificate.

**Fix.** A certificate of an earlier view that conflicts with a node's lock is relayed at once. The node locks on it only after two
overdue phases, or when it or another leader proposes that block. For safety, this is the same as a delayed message.
All six seeds now end in view 4.

**Cost.** That delay, only in epochs with prepare certificates on two blocks.

**Test.** `tests/testbed/adversaries/test_withheld_certificates.py`.
