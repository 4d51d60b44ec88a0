# Merged work lost its credit when peers were absent or unreachable

**Found by** an independent tester of history (two of four members crashed, and a survivor had credit 22 for 25 merged
updates), a tester of pruning (six of eleven attesters left), and a tester of the core (members behind symmetric NATs
earned nothing in a group without a public member).

**Cause.** Credit needed a second act of the group after the merge: a threshold of votes on the period's key, and a
collector that each member can reach. Neither follows from the merge.

| Option | Outcome |
|---|---|
| Lower the threshold after failed attempts | Hostile members could attest a false key, lock out the others and make `loom verify` fail |
| Vote on the period's key in every epoch | About 7 kB per collector and epoch in a group of 64 (calculated), and collectors crash too |
| Credit all members of an expired period | Credits copiers and crashed nodes |
| **Let the merged commitment cover a key** | Chosen. The merge's own attestation then suffices |

**Fix (protocol 2).** A commitment hashes the public key of the update's `change_hash`, a digest of its sketch, and a salt.
A `ResultProof` opens it and signs the node id under that key. A `change_hash` depends on every task since the group's
offset was cleared, so one proof covers up to 64 epochs. Members send one after two failed attempts; without faults none
is sent. A node that can connect to neither leader sends it, and its audit verdicts, through one relay. A newcomer
has no exact sketch, and takes the digest from the manifest of a direct exchange or from another member's proof.

The first version failed twice in the simulator. Leaders behind NAT never received the proofs, which led to the relay.
And in gossip rounds a block can merge a group without its commitment; see [missing-commitments.md](missing-commitments.md).

**Cost (calculated).** About 120 bytes per proof. The state holds about 25 bytes for each update with an uncredited member,
up to 100 kB with 64 groups. A false proof needs a second preimage of 64 bits before the period expires, and gains only credit.

**Still open.** Protocol 1 has no proofs. [A later fix](absent-member-loses-credit.md) covers a node that stays offline, and changes
the commitment.

**Tests.** `tests/membership/test_simulated_credit.py`, `tests/chain/test_result_proofs.py`.
