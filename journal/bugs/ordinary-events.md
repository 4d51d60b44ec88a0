# A campaign of ordinary events

Testers halted runs with two ordinary events in a small mesh, which no campaign family drew. The family `ordinary` draws three to ten
events for 1 to 16 honest nodes, one or two of them public. Within 120 epochs after the last one, every node that stays must vote, and
six of eight blocks must merge an update.

A leaver is started again only if it is the last public node, or is still registered and the mesh has never worked without it. A
node gets `--peer` only if its status asks for that and it knows no running public node. The traffic cap is not judged.

| Code | Seeds | Failed |
|---|---|---|
| Release 0.2.0, four to seven nodes | 32 | 7: four halts after the departure of a public node, three nodes that never voted |
| `179464c` | 41 | 14, nearly all with one public node or one founder |
| `69424eb`, seeds from 2000 | 422 | 8: two halts, and otherwise lagging nodes |
| `6e23057`, seeds from 3000 | 268 | 4: one halt, three handovers |
| `528f274`, seeds from 4000 | 98 | 0 |
| `20ce493`, seeds from 5000 | 132 | 0 |
| `40afe32`, seeds from 6000 | 377 | 1: a halt. Three more seeds were still running at the end |
| `dd63720`, seeds from 9000 | 252 | 0 |
| `17c4de2`, seeds from 10000 | 208 | 1: [a leaver without a handover](untested-leaver.md) |
| `9e5a461`, seeds from 11000 | 513 | 0 |
| `74ddc0b`, seeds from 12000 | 519 | 0 |

In the last four rows, the two to four seeds that were running when each campaign was stopped are not counted.

The two halts of `69424eb` pass since, and so do its six lagging seeds at `40afe32`. The campaign found [misclassified NATs](sole-helper-misclassifies-nats.md), [outrun downloads](chain-outruns-downloads.md),
[a crash](fewer-groups-crash.md), [a dead relay](dead-relay-blocks-training.md), [an unknown address](unknown-public-address.md)
and [a starved download](votes-starve-download.md).

Later runs found [a stale base](weak-first-confirmation.md), [a founder without a log](public-founder-without-log.md),
[a short handover](handover-without-voters.md), [an endless catch-up](endless-catch-up.md), [a lost introduction](lost-introduction.md),
[rare votes](rare-votes-behind-symmetric-nat.md) and [a missing record](missing-address-record.md) (seed 6319).

## Open

- Seed 3034: [a leaver without a path](handover-without-voters.md) to the remaining node.
- Seed 2032 passes with today's draws, but its slow epochs without a registered public node were not traced.
- `tests/membership/test_open_halts.py` holds [the pauses](pauses-below-two-thirds.md) that the invariant allows.
