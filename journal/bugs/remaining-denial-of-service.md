# Path requests, and the denial of service that remains

**Found by** the [adversarial review](../adversarial-review.md), and in the leads of an independent tester of the guards.

**Symptom.** On the in-memory network, requests for dial-backs from two members spent nearly all of a public node's
TRANSPORT account, and those of one unadmitted key more than the quota of all such keys. Challenges need that account.

**Cause.** Replies are larger than requests, only requests had a per-peer quota, and dial-backs had none.

**Fix.** Once half of the account is spent, a peer gets 16 path requests per window. Dial-backs for unregistered keys
count against their shared quota.

**Cost.** A newcomer's reachability test uses more of that quota.

**Test.** `test_path_requests_leave_transport_bytes_for_other_peers` in `tests/network/test_invalid_traffic.py`.

Thirty members could still spend the account. Its last quarter now pays for no dial-back, and for a lookup only among a peer's first
six requests. Under a fixed cap, enough hostile members with an honest member's demand remain indistinguishable from load.

## No fix within the design (by reasoning, not measured)

| Limit | Reason |
|---|---|
| False NAT class, rate or speed that is too low | A node can behave exactly like one that has it |
| A parent that delivers just before the timer | So does an honest parent on a slow link; a shorter timer replaces both |
| An all-hostile core, set of collectors or directory | Any sample can be; a larger one lowers the probability but takes bytes of the cap |
| Floods from forged addresses | The source cannot be verified without a reply, which costs as much |
| Receivers that all lie about delay | Their reports are the only measurement of the path |
| Holders of the admission or steering keys | They define who is a member |

## A fix is conceivable, and was not tried

Each has a strict expected failure.

| Attack | Why no small change fixes it | Test file |
|---|---|---|
| Invalid aggregates of 400 senders cost a leader 5 s | A limit on all senders let attackers [empty the body](../adversarial-review.md) | `chain/test_hostile_declarations.py` |
| An aggregator signs, but does not aggregate | A voter cannot tell which of its aggregators formed a certificate | `testbed/adversaries/test_remaining_attacks.py` |
| A rate that is declared too high counts up to 1.5 times | The chain has no evidence of deliveries | The same |
| An account draws four downloads ahead of newcomers | A server sees only its share of a download, so a smaller quota would also demote honest nodes | The same |

A second look for release 0.5.0 changed none of these:

| Attack | Attempt or reason |
|---|---|
| False rates of the public parents of symmetric NATs | [A limit on those rates](../relay-slots.md) slowed every healthy quorum, and gained nothing for it under attack (modelled) |
| An aggregator that does not aggregate | Among ten simulated nodes, epochs took 3.9 to 4.1 s with it and 4.0 to 4.1 s without (three seeds). Demoting aggregators that do not acknowledge changed nothing, since the redundant ones finish before anybody asks. A certificate could name its aggregator, for a signature on the critical path. But that identifies only the fastest one, and an honest slower one looks like the attacker |
| Evidence of deliveries | By reasoning: only the children see a delivery. Hostile ones would demote honest parents and vouch for their own, and a node can deliver until its rate counts |
| A source that delivers late lengthens its timeouts | It does so only while no other source has anything to deliver, and an honest one behind this node's slow downlink looks the same. Dropping it after one timeout is [the rule that starved such downloads](starved-downloads.md#a-slow-downlink) |
| A failed skip excludes an honest source | Exclusions [now expire](source-excluded-for-good.md) while a download stalls |

The HTTP API and the test bed's port have no authentication or TLS. Both are documented to need a reverse proxy or a private network, and have no test.

## Queries about an invitation

**Found by** a reader of the code. `TicketExchange.handle_query` verified a signature even when its limit of replies was spent. Queries from any
key could thus use up the 50 verifications per second, which the tickets of newcomers share. It now checks the limit first.

**Test.** `test_invitation_queries_beyond_the_reply_limit_cost_no_verification` in `tests/testbed/adversaries/test_scripted_attacks.py`.

## Leads that needed no change (by reading)

- A RESYNC or a REPORT is about as large as the datagram that causes it, or smaller. The smallest fragment has 112 bytes
  and causes six NACKs, about three times as much. Dial-backs are about twice their request.
- A part that the API serves under another epoch's URL is still the blob that its digest names.
