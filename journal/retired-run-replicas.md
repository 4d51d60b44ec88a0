# Repairing retired runs without their rules

**Problem.** The repair decoded a retired run with the live records, and genesis version 2 through an `Archive` subclass with placeholder states. Five
modules tested for that subclass. Once the live rules drop versions 3 and 4, no node could serve or repair those runs.

| Option | Result |
|---|---|
| Treat every version like version 2: link all entries backwards, then verify them forwards | Not built. Each node would fetch the whole ledger, and one lost entry would make all earlier ones unverifiable |
| A repair adapter inside each frozen package | Not built. It freezes the repair's interface too, and needs one more copy per release |
| The live run through `RunReader` as well | Not built. Its entries would travel unpacked, a fifth larger (calculated), while they gate joins |
| **`LedgerReplica`,** a view of a ledger as bytes | Chosen |

The scan, the inventory, the server and the handover use only `LedgerReplica`. It names what is missing next: a blob of a proof, a state, entries, or a step of
verification. Mountain ranges and blob trees have no version, so its base class holds that logic once. `LiveReplica` wraps the node's archive. `RetiredReplica` wraps any
`RunReader`, which gained `decode_block_roots` and `resume_verifier`. `LinkedReplica` serves a reader whose header has no state roots, and keeps the
[two passes](bugs/retired-run-long-ledger.md).

A downloaded state is stored without being decoded, since a proved block names its root. The format of a run's summary is unchanged, because the stores of 0.3.0 hold it.

**Cost.** The entries of a retired run travel unpacked.
