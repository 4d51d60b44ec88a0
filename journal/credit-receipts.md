# Credit that a copier cannot earn

**Problem.** A copier sees its group's digest and can sign it. The starting design has each member commit to a salted
hash of the weight change, "which any replica can check". But the block is checked by everyone, and non-replicas cannot.

Options, compared on paper:

1. Credit the signers of the attestation. Copiers earn, and an attestation closes at the threshold (21% of a group at
   4,000 nodes), so most honest work would earn nothing.
2. Salted hashes on the chain. 8 B x 4,000 nodes is 40% of the cap.
3. Commit to a BLS aggregate over the hash in one block, reveal the hash in a later one. The leader cannot check the
   commitment, so it can be spammed, and it needs two records per group.
4. Use the hash of the weight change as an Ed25519 secret key. Its public key is the attested commitment. A replica
   checks the members' claims and signs the bitmap.

**Chosen:** 4. It costs one bit per node and 75 B per group in the body, and about 350 B sent per node for the claims
(simulated). A hostile replica can credit idle members, which is no more than sharing its computation with them.

## Work that is attested but not merged

With a pause and a bare quorum, only 91.3% of the work finished in time was credited (real processes). Nearly all of the
rest was in blocks that left an attested update out, mostly empty ones after an outage.

- **Fewer empty blocks** would bring the traffic violations back; see
  [traffic-cap-in-slow-epochs.md](traffic-cap-in-slow-epochs.md).
- **Commitments in the empty block** would make every voter need the attestations, which is the kind of data that has just
  failed to spread. Not built.
- **Chosen: the receipt carries the attestation.** It has the same threshold as a merge, so the forgery bound of P3 is
  unchanged. Only receipts for omitted updates are longer.

In the simulated quorum scenario, credit rose from 91.4% (42 seeds) to 98.6% (28 seeds) by this change alone.

## One receipt for many epochs

With 64 groups, one receipt per group and epoch takes 5.4 kB of every block, and the update keys another 2 kB.

| Option | Outcome |
|---|---|
| Sign a period under the key of its last update | A hostile member runs one task and credits itself with 32 |
| Let the beacon draw the update afterwards | The same, because any task can be replayed after the draw |
| Reveal the secret, and credit the signers of an aggregate over it | Every relay can then sign too |
| **A key from all results of the period, attested by the group** | Chosen. A signer has run every task, and credit needs no commitment on the chain |

The attesters must agree on the period's epochs, so the chain defines them: a period ends with a merged update, and
reaches back over omitted ones of the same residual. That replaces the receipts with a training attestation above. An
update that is omitted just before a reset now earns nothing.

On the state transition with 4,000 nodes and 64 groups, with one receipt per period, receipts take 361 B a block. Late
members add receipts: simulated meshes of 128 to 256 nodes had bodies of 800 to 1,000 B, 6% of all bytes, while a period
was half the group count. It is now at least a sixteenth of the registry, up to 32 epochs. The cost is that a node
that leaves forfeits its open period.
