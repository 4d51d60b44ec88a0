# Nonces, key rotation and introductions without a handshake

## Problem

Sequence numbers started from the wall clock at 64 a second, so a restart after a faster exchange repeated nonces under keys
that never changed. Each forged introduction cost a key exchange, so 6 Mbit/s of them filled the event loop.

## Nonces

| Option | Extra bytes per datagram | Why not |
|---|---|---|
| A handshake | 0 | A round trip per pair, and again after each restart |
| A random salt per process | 4 | Salts have no order, so a receiver cannot tell a replay from a restart |
| AES-SIV | 8 | Size |
| A stored boot counter | 3 | An old disk repeats it |
| **A sequence clock of 4,096 a second that messages cannot outrun, stored ahead of use** | 1 | |

A repeat now needs both a lost disk and a wall clock behind the numbers in use, and then also the same 1/4096 s. The top
two bytes of the number select the AES key, so rotation costs nothing.

## Introductions

WireGuard's cookies need a reply to each forged datagram, which the traffic cap does not allow. A proof of work that a
volunteer pays in 10 ms is no cost to a GPU. So key exchanges for unknown keys are simply limited, per host and in all,
and a member's is done once even for a forged datagram. 5,000 forged introductions in a second cause 256 exchanges. A flood
from forged addresses can still keep newcomers from one node; they have other contacts.

[A handshake](key-exchange.md) has since replaced the sequence clock and the static keys. The limits on introductions remain.
