# Members chose the epochs that they held

**Found by** an adversarial review. In a registry of 640, ten of ten newcomers that had tried about ten keys each were replicas of one segment.

**Cause.** A node's rank for a segment was a hash of its transport key. Such a node displaces no honest replica, but can dominate the
replicas that a pruning node samples, and the peers that a leaver asks first.

**Fix.** The rank follows from the account's admission id, 8 bytes of a hash of the signature in its ticket or invitation. That signature is unique,
and the applicant cannot compute it. A newcomer knows it before its join, so it can still fetch its share first. Expired and inherited accounts keep
the id. Founders, and accounts of earlier genesis versions, get a hash of the run id and their key, which is older than that id.

| Option | Why not |
|---|---|
| A salt that the chain renews | It reassigns every stored segment |
| The beacon of the block with the join | A newcomer must hold its share before that block |
| The joiner's own signature | It chooses the key and the signed fields |
| The `admission` of every join | The chain does not verify it for an expired account, which could then try values |

**Cost.** 10 bytes per account in the state (calculated).

**Limits.** The owner of several invitations chooses which to use. Whoever holds the admission key can try keys, but also chooses the members.

**Tests.** The last three of `tests/chain/test_hostile_declarations.py`.
