# Shorter joins, receipts and proofs

**R**: real processes. **S**: simulated. **C**: calculated.

## Problem

Every node receives and relays each operation. Among 4,000 nodes that took about 5 kB of the 19.5 kB that a node sends per epoch (R, `64392bb3`). The aim was to halve the bodies.
`benchmarks/body_bytes.py` tabulates a run. These are blocks 51 to 121, with epochs of 21.4 s:

| Per block | Count (R) | Bytes each (R) | Bytes (R) | Now (C) |
|---|---|---|---|---|
| Joins | 2.5 | 324 | 813 | 603 |
| First receipts | 2.0 | 198 | 405 | 340 |
| Further receipts | 3.2 | 100 | 321 | 265 |
| Proofs | 2.1 | 122 | 252 | 185 |
| Presences: a measured speed | 3.0 | 69 | 208 | 208 |
| Presences: a return or a lost vote log | 2.1 | 74 | 155 | 155 |
| Presences: misses, or a lagging ledger | 3.9 | 70 | 274 | 274 |
| Attendances, departures, evidence and declarations | 3.9 | | 261 | 261 |
| All | 22.8 | 118 | 2,689 | 2,291 |

I had expected full bodies, ten receipts per block, and operations of attackers. The [late attempt](late-receipts.md) had already halved the receipts, bodies were 73% full, and under 1% of their bytes had no effect.
Evidence against forgers took 470 bytes per block in blocks 13 to 32, and 6 in these. **Keys and signatures were about 2,000 of the 2,689 bytes** (C), so no packing of integers or bitmaps could gain much.

## The limit

With the same operations, each needs one signature of 48 bytes and about 10 bytes of content, and a join its 128 bytes of keys. With the bitmaps, that is 1,650 bytes, or 61% (C). Half would take fewer operations.

## Changes

| Change | Bytes less | Per block (C) |
|---|---|---|
| A Schnorr signature yields its key: a join's transport key, a period's key, and a proof's update key | 34, 32 and 32 | 225 |
| A further receipt sends the challenge instead of the nonce point, since the chain knows the key | 16 | 47 |
| A join's BLS signature is the sum of its admission and its proof of possession | 50 | 125 |

The body falls by 15%, and a join from 324 to 240 bytes. An account's proof of possession has 48 bytes instead of 64 with a ticket, and 80 with an invitation. A change of the admission key adds 96 to later accounts.
A join costs 2.0 ms of pairings instead of 2.8, and a recovery 0.25 ms (R, one core). No timer, count or delay changed.

**Recovery.** Ed25519 hashes the public key into its challenge, so the key must be sent. Without that, `R` and `s` determine the key. Any 64 bytes yield some key, so something else must authenticate it:
the BLS signature of a join, the attestation of a first receipt, or the commitment on the chain. The keys are those that 0.4.0 derives, so its tickets, commitments and stored results stay valid.
A proof of genesis 4 or 5 still carries its key and an Ed25519 signature, because nodes forward those after a migration.

**The sum** was [rejected twice](newcomer-bytes.md), because the admission id and the light client each needed one of its terms.

- The proof of possession now covers only the run and the two keys. A ticket fixes those, so the sum is unique, and nobody knows it before the ticket exists. The transport key signs the name, the profile, the nonce and the epoch.
- An invitation precedes the keys, so its owner could try keys until the sum suits it. There the admission id derives from the invitation's id. The operator's file holds both ids already, so its labels still match.
- A light client verifies the sum, with whichever admission key and message the untrusted state names. That is safe only if the two messages differ: otherwise a false admission key cancels a rogue key. `tests/chain/test_joins.py` tries that.

## Results

| Mean bytes, before and after | 4,000 nodes, blocks 13 to 32 and to 39 (R) | 128 nodes, 125 blocks, seed 1 (S) | Seed 2 (S) |
|---|---|---|---|
| Join | 324; 239 | 320; 236 | 321; 236 |
| First receipt | 174; 144 | 202; 171 | 198; 164 |
| Further receipt | 109; 90 | 95; 76 | 100; 77 |
| Proof | 122; 90 | 122; 90 | 122; 90 |
| Body | 2,601; 2,266 | | |

No honest founder that kept running lacked credit in the simulations (`benchmarks/credit_bytes.py`). The later real run, at `95dcf7be`, had other changes too, so the effect on the epoch was not measured alone.
One of them deferred operations into batches, and its processors were starved. Joins then took 6.4 blocks instead of 5.0, and 4 of 87 had expired in their block. They last only 8, which shorter epochs may make too few.

## Not built

Each would add a second path to a mechanism for under 1% of a node's uplink (C).

| Option | Bytes per block (C) | Why not |
|---|---|---|
| A collector aggregates the declarations of speed, of which most are a newcomer's first | 130, and 2.7 headers | A new operation, and a role with a dozen handshakes in one window. Half of the public nodes are hostile, so the present path must stay |
| A first receipt opens the last update's commitment, without an attestation | 120 | One period in five spans two offset windows, and an omitted update needs the attestation for its commitment. Cutting periods at the windows adds as many bytes as this saves |
| A presence omits an unchanged profile | 60 | Every reader needs the account to interpret it |
| A returning node repeats its presence later. Its copy often follows the first one into a block | 40 | It delays every return whose presence was lost |
| A proof names a node id instead of a key hash | 27 | Ids do not outlast an account or a run |
| Evidence sums the offender's signature and the attestation | 120 while forgers are being banned | Nothing in the steady state |
| A join with a ticket has no transport signature | 80 | The owner of a ticket for another's transport key could [block that node](bugs/stolen-transport-key.md) |
| A group attests a batch of joins, whose signatures then stay off the chain | 200 | A captured group could register a rogue key, which breaks safety |

`omit_defaults` failed: with msgspec 0.23 it omits nothing from a record that is encoded as an array. It also compares by identity, so two equal operations could have had different signed encodings.

## What stands in the way

- The 21 operations of a block travelled singly, with 48 bytes of headers each, and nodes received about 1.3 times the sum (R). Both exceed what the records can still lose.
- BLS signatures are still 760 bytes of a body. One sum per body would remove them, but a leader names operations that have spread one by one, and each relay must verify them.
- Groups of 65 to 67 members need five epochs for their claims instead of four. Their first receipts came 9 epochs after the period instead of 8, so the oldest task waited 40 (R). That bug remains.
