# `invite` and `verify` were silent for minutes

**Found by** the runs that [replace every node](replacing-every-node.md): `loom invite --source URL` took over four minutes at a newcomer.

**Cause.** Without a trusted checkpoint, a client starts at the genesis and must follow the entries around each replacement of the registry. The
newcomer fetches each old segment from its peers within the traffic cap, which takes 10 to 50 s on the stand-in. No timeout or rate limit was idle. But:

- The client halved its stride until a skip succeeded, and never lengthened it again. It then crossed the rest of the chain in steps of about
  100 epochs, so the node fetched every segment.
- Warnings covered only single requests above 35 s.
- `verify` reads all blocks and deltas before it replays. Its bar stayed at zero meanwhile, and without a terminal it printed nothing.

**Fix.** The client bisects, and returns to the epochs that it has probed. It and both passes of `verify` log their progress every 30 s.

**Measured** with `loom invite` at the URL of a fresh newcomer, in a real mesh of four that was replaced by epoch 375. One run each, on three loaded cores:

| Client | Epoch | Seconds | Output meanwhile |
|---|---|---|---|
| Before | 1,524 | 164 | None |
| Before | About 3,500 | Stopped after 525 | Not recorded |
| After | 2,463 | 181 | Five lines |

The wait for a few segments remains. `--trusted-checkpoint` or the directory of the operator's own node avoids it.

`verify` of 600 epochs took 47 s at the URL of an idle node that holds them, and 24 s on its directory. It requests each entry and part twice, once per pass, and no
request took a second. A cache would need the disk space of the whole chain.

**Tests.** The last three in `tests/audit/test_light_client.py`. With one replacement in 16,384 epochs and a snapshot in each, the old client read 4,112 epochs, and the
new one reads at most 30.
