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

Both of those halts pass since. The campaign found [misclassified NATs](sole-helper-misclassifies-nats.md), [outrun downloads](chain-outruns-downloads.md),
[a crash](fewer-groups-crash.md), [a dead relay](dead-relay-blocks-training.md), [an unknown address](unknown-public-address.md)
and [a starved download](votes-starve-download.md).

## Open

- Seeds 2061, 2242 and 2320: two or three nodes behind symmetric NATs share one or two public nodes, and some vote rarely.
- Seeds 2174 and 2209: a node that is about 180 epochs behind has not voted 130 epochs later. History repair competes with its
  snapshot, but postponing the repair cured neither seed.
- Seed 2032: while no public node is registered, epochs take minutes, because restarted nodes wait for a delta that cannot come.
- `tests/membership/test_open_halts.py` holds the pauses that the invariant allows.
