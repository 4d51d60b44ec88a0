# Fragments that are delayed, not lost

## Problem

With a random delay of 0 to 10 s on each datagram between two halves of a mesh, 19 of 42 simulated seeds broke P5. The
worst nodes had received 15 to 27 kB of duplicates, all caused by their own NACKs.

## Options

Simulated: the `outage` campaign's meshes with a `delay` fault, on the seeds used for tuning.

| Rule for holding NACKs back | Seeds that break P5 | Notes |
|---|---|---|
| Duplicates above 3% of the window, from three peers | 19 of 42 | It did not fire on the worst nodes: a node has few sources, and a duplicate arrives 10 s after its NACK |
| Also per peer, counting repeated NACKs as duplicates | 8 of 42 | Heavy real loss looks the same; six senders on one downlink stalled |
| The same at half the threshold, with two peers | 3 of 42 | |
| Mark repairs. One original that is 0.5 s late marks its peer; three peers mark the link | 7 of 56 | Loss cannot trigger it |
| Two peers mark the link | 6 of 56 | |
| The mark lasts two windows | 4 of 56 | |
| **Chosen:** also wait two datagram times per further missing fragment, up to four | 1 of 70 | Twice that wait gave 2 of 70 |

The mark removes the ambiguity between an original and its retransmission, as the Eifel algorithm does for TCP. It costs no
byte: it is the top bit of the fragment index, and so part of the nonce.

Requests that are abandoned before the first late fragment shows the delay still cause duplicates.
