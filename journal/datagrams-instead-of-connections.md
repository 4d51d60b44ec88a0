# UDP datagrams with static keys instead of Noise over TCP

**Problem.** The stand-in has 80 kB per node and epoch, and a node talks to 25 to 40 peers in an epoch. Measured
beforehand: a Noise KK handshake costs 480 B, an isolated TCP message 122 B beyond its payload, and unpaced kernel
retransmissions multiply traffic by 3 to 5.

| Option | Per short message | Per new peer | Consequence |
|---|---|---|---|
| Noise over TCP (the starting design; not built) | 122 B | 480 B | Peers must stay fixed for an era, so a hostile relay stays in place. The kernel's retransmissions are outside the meter. |
| Static X25519 keys from the registry, over UDP | 53 B | 0 | Trees and sources are redrawn each epoch; any holder can be asked at once. |

A node sends and receives about 130 short messages an epoch, so by arithmetic TCP would cost 9 kB more, plus 14 kB of
handshakes if peers changed each epoch.

**Chosen:** datagrams. The price is our own fragment repair, no forward secrecy (all content is public and signed), and
no congestion control beyond the configured uplink rate.
