# One version for all changed rules

**Problem.** Several fixes change the state transition, and every block commits to the hash of the encoded state. A chain
of release 0.2.0 must still verify and continue.

**Choice.** Release 0.3.0 implements protocol 2. Genesis version 4 starts with it. A run of genesis version 3 keeps the
rules of protocol 1 until one block after `loom steer upgrade 2 0.3.0` activates, so it keeps its run id and one chain. Each changed rule tests
`ChainState.has_protocol_2`. A successor run for every stored run was rejected: it needs all nodes stopped at once.

**Keeping the bytes of protocol 1.** msgspec encodes every field of an array record, even with `omit_defaults` (tried
with 0.23), but it decodes a short array with defaults.

| To extend | Method |
|---|---|
| `ChainState` | Append a field with a default, and change it only if `has_protocol_2`. `encode_fields` omits it before that |
| A record inside the state or a body, such as `Profile` or `Assignment` | Never add a field. Add one to `ChainState`, add an operation with a new tag, or widen a field's type |
| A message | Add one with a new tag. Release 0.2.0 drops it |
| `Genesis`, `Predecessor`, `RunConfig` and other maps | Add a field of type `T \| UnsetType` with the default `UNSET`, which is not encoded |
| A bound of a field | Release 0.2.0 cannot decode a larger value, so write one only under protocol 2 |

**Test.** `tests/cli/test_protocol_1_run.py` opens directories that real nodes of 0.2.0 wrote.
