# One block of departures gave a hostile tenth a third of the registry

**Found by** the [adversarial review](../adversarial-review.md).

**Cause.** Departures had no limit.

**Fix.** Under protocol 2, departures leave 30% of the registry of 16 blocks ago, so two quorums still share an honest node. Further leavers keep voting
until a later block removes them, and newcomers that join meanwhile free their places. Under 20 nodes, the minimum size of four suffices.

| Rejected | Reason |
|---|---|
| An eighth of the registry per block | It slows every ordinary departure, and reaches 30% within ten blocks |
| A limit relative to the largest registry ever | A mesh that loses 70% of its volunteers over months would halt |

**Cost.** If over 70% leave at once, the last wait 16 epochs. If they are killed instead, the mesh can pause.

**No fix is possible** for a slower exodus. The chain cannot tell who is hostile, and cannot keep an honest machine running. It can only
halt, or continue with whoever stays. The brief's "10% at any time" must hold.

**Test.** `tests/chain/test_departure_trust.py`.
