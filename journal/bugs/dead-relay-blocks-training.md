# A dead public node stopped the training of four nodes

**Found by** the campaign of [ordinary events](ordinary-events.md).

**Symptom.** One of two public nodes had crashed for good. Blocks continued, but none merged an update.

**Cause.** With two relays, two peers must confirm a base. A registry of four evicts nobody, so the dead relay counted forever, and
nodes that reached only the other one never started a task.

**Fix.** A relay with enough misses for an eviction no longer counts.

**Cost.** The base then rests on one peer, as it does after an eviction in a larger registry.

**Test.** `tests/sync/test_absent_relay.py`.
