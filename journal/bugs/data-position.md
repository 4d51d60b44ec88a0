# A pass skipped and repeated training data

**Found by** an independent tester of the clients and connectors.

**Symptom.** A pass covered 96 to 97% of the tokens. After the mixture weights were steered from 4:1 to 1:4, 192 of 205 windows
lay in blocks that the run had already read.

**Cause.** A task dropped rows to leave time for the shared batch, but the position passed them. Each component's position was
derived from the global one and the current weights.

**Fix.** Under protocol 2, a task takes only the rows that it trains on. When the data changes, the chain stores an offset for
each content hash, so a data set continues where it was, also after an absence from the mixture.

**Tests.** `tests/chain/test_data_position.py`. Two tests that expected the position to advance by the whole task size now expect
the trained rows.
