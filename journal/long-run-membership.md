# Departures, expiry and steering

**Problem.** Four of ten nodes leaving cleanly halted a run, accounts never expired, and no setting could change.

## Departures

A leaver used to exit after 3 s, while a block removed a sixteenth of the registry. It now votes until it is removed, and
one aggregate removes any number. What failed on the way, in simulation:

- Leavers that stopped training left the epochs in flight waiting for their deadlines. With a timeout of three epochs
  they then exited while still registered, and 21 of 30 leaving halted the mesh. They now train until their removal, and
  wait five epochs plus 128 message delays.
- Operations sent to a view's leader when that view began arrived after its proposal, so such blocks were empty.
  Heartbeats and departures now go to each leader two views ahead; one was too late for a sender whose view timer lagged.
- On home links under `steer_draws`, live nodes with slow uplinks were evicted in 3 of 8 runs. A `Presence` needs up to
  three blocks, and was first sent at the fourth miss. It now leaves at the third, to more leaders, and precedes receipts.
  That left 2 of 8, and 5 of 8 with other aggregators. Traces showed the `Presence` queued for up to 25 s behind relayed
  control messages, and leaders discarding one that came early. It now has the highest priority, as have the heartbeats of
  a node with a miss, and leaders keep it until it expires. **That did not close it:** 4 of 11 runs (40 nodes, 250 epochs)
  still evicted a running node. Each victim had under a third of the mean uplink and was at least four epochs behind, so it
  saw its misses too late and wrote to past leaders.
- A node that is 2 to 16 epochs behind now counts its lag as misses, and sends a `Presence` to three relays every two
  epochs, dated up to two epochs beyond its ledger. That left 2 of 8 runs. The relays had chosen leaders whose bodies were
  already selected, and leaders could include the older of two versions. Relays now add a third leader and repeat once,
  and leaders take the latest. The victims have uplinks of about 500 B/s, on which a `Presence` takes 7 s to reach a relay.
- Ignoring claims of a longer chain until an entry was downloaded caused a deadlock: in a spent traffic window, only those
  claims fund the download. They now also count while a certified entry is missing, or none has come for two epochs.

Variants of `scenarios/growth.toml`, whose cap is eight model sizes, with 10% attackers:

| Method | Registry | Groups | Result |
|---|---|---|---|
| Real processes, one run | 10, 86, 31 after SIGTERM to 70 hosts, 67 | 2 to 3 | P1 to P6 kept, every update merged and replayed, 94% of the tasks credited. The departure took three blocks |
| Simulated, one seed | 10, 300, 88, 189 | 2, 6, 3 | No violation, 96% merged |

## Expiry

| Option | Outcome |
|---|---|
| A tombstone under the old node id | Ids, the credit table and each shuffle grow with every identity that ever joined |
| **A newcomer reuses the id** | Chosen. Only about 22 B remain per identity, and no block has to expire anything |

A returning node believes that it has an account, and so did not introduce itself; peers ignored it. Introducing itself
after any silence of two epochs cost each public node 33 kB in a stall of 512 simulated nodes. It now does so only if it
has never been answered, has been silent for an era, or is two eras behind.

On the state transition with modelled signatures, 10 founders grow to 4,000 nodes in 594 blocks, limited by the body of
2,760 B, and 2,500 known nodes return in 87. At that size, a block takes 10 ms of CPU and its state root 5 ms. The state has
1.5 MB, of which 0.6 MB repeats the registry in recent assignments. Hashing accounts in cached pages was built first, and
dropped for a blob tree over the encoded state, whose chunks a newcomer verifies as they arrive.

## Adopting older weights

| Option | Outcome |
|---|---|
| An exported model at the data mirror | Key holders could install any weights, and old epochs would depend on that mirror |
| A proof from the history root | About 1.3 kB, more than a small body, and it goes stale when peaks merge |
| **Restore points in the state** | Chosen. About 110 roots after 100,000 epochs |

The adopted checkpoint remains a function of the chain, so a node without its snapshot recomputes it.

## Submitting a change

A POST route would have ended the read-only API. `loom steer submit` writes a file into a node's data directory instead,
which also survives a restart.

One run of six real processes was made to diverge (loss 2.7 to 4.9), adopted epoch 64 with half the rate and new data, and
was upgraded one node at a time. `loom verify` replayed its 607 epochs.
