# A block that nothing could decode

**Found by** independent testers of the volunteer's tools and of the guards.

**Symptom.** With `--uplink 25Gbit`, a sole founder finalized epochs that no command could read, and restarted at epoch 0.
In a larger mesh, the node never registered.

**Cause.** The rate exceeded the bound of `Profile.uplink_bytes_per_second`. Only decoding checks bounds, and a leader's own
operations reach its block without being decoded.

**Fix.** The declared rate is limited to the bound, and a leader decodes each operation before it puts it in a body.
Operations and bodies from peers were always decoded. The other options and measurements that reach a record were already
limited or validated: the speed, the name, an invitation's expiry, steering files and the times in a poll reply.

**Cost.** One more decoding per selected operation, on the leader.

**Test.** `tests/chain/test_record_bounds.py`.
