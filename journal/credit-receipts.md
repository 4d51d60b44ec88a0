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
