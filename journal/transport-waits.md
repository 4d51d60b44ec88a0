# Every wait of the transport and the catch-up

## Problem

A cached source address cut a node off for good, and a guessed class lasted minutes. To find the rest of their kind, I listed every backoff, timeout, cached address and dropped peer in `network/` and `sync/`, except `sync/history/`.
The list comes from reading the code, and its times are calculated. `T` is a path's timeout: 0.6 s and three reply times. **Bold** marks what was missing.

## Transport

| State | Ceiling | Reset |
|---|---|---|
| Source address for a remote host | **150 s** | A datagram from it, a failed send, **a new default route** |
| Connection attempts | 22 s, and up to 120 s in a stall | A datagram from the peer, a newer record, a new own address, the end of a stall |
| Deferral of an attempt | 19 s | The same |
| Retries to all peers together | One in 60 s | Each traffic window, **a new own address** |
| A silent directory node is avoided | 360 s after its next attempt is due | A datagram from it. If all are silent, all are asked |
| Messages that wait for a path or a relay | 20 s | They are dropped |
| A private peer's address | 28 s, or a lease of 120 s | A message shortens the lease to 28 s |
| No lease after a failed one | 3,600 s | None needed: whole keepalives replace it |
| A public peer's record | Looked up again when attempts fail | A record with a higher number |
| A founder's address in the other family | **Sent with each reachability test** | **Its new record** |
| Names in `--peer` and `--advertise` | 60 s | |
| Publication of the own record | 32 `T` if unanswered, else 900 s | A new record; a directory node that lacks it asks at the second lookup |
| Reachability test | 600 s, and 30 s without an answer | A peer reports another address, **a new local address, a helper in an untested family** |
| Presumed class | Five tests | Two observations. **A guess of the genesis is not presumed** |
| Peers whose reports start no test | The next periodic test covers them | A new own record |
| Open initiation | 60 s | Any response of that peer |
| Handshakes after resets | 32 `T` | A new process of the peer, or 80 s without one |
| Resets to one address | 32 s | Silence for four delays |
| Timestamp of a peer's lookups | After three ignored ones, it uses a handshake | |
| Introductions | 60 s, or 600 s while registered | The peer's restart |
| Revoked credit | Four epochs or two periods | A grant, the peer's restart |
| Reduced datagram size | 600 s | |
| Repair of a message | Six unanswered NACKs, and the retention time | A fragment |
| Report of a second process | 120 s | **A new own session id** |
| Relaying without a public node | 600 s after one answers | |
| Throttled record transfer | 16 s | A chunk |

## Catch-up

| State | Ceiling | Reset |
|---|---|---|
| Polls | Two epochs, and one while behind | Each finalization |
| Peers that leave polls unanswered | They only rank lower | A confirmation |
| Queries for a chunk | 256 hops | A chunk, a new epoch of the mesh, each tick of a pause |
| A request's timeout | Four times the first, and 64 times while fragments arrive | The next fetch |
| A source's penalty | It only ranks lower | A chunk from it |
| An excluded source | **One returns per 16 epochs without a chunk** | No other candidate |
| A state or snapshot without progress | 16 epochs | A chunk |
| A download's slot, rank and snapshot at a server | 3, 32 and 32 windows | A request |
| A voter's limits at a server | One window, or four in an overdue epoch | |
| Link time of a catch-up | **It precedes gossip** | |
| Slowdown for a dependent peer | Six epochs | |
| Check of a requested snapshot | 16 epochs | |
| A ticket's holder | Replaceable after an epoch of silence | |

## Remaining

- In a long stall, a healed link is noticed only by the next poll or attempt, since no event announces it.
- In a mesh with many servers, a catch-up still uses only spare link time.
