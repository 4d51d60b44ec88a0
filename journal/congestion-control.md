# Congestion control: yield by delay, down to a measured share

## Problem

The pacer sent at the planned rate. On a 5 Mbit/s uplink in a run planned for 20, goodput was 1.5 Mbit/s. Beside the node, a
TCP upload fell from 19.3 to 0.37 Mbit/s. The goals: 90% of the real link rate, under 100 ms of added delay, and 30% each
beside TCP with buffers of 20, 100 and 500 ms.

## Options

Shares of a 20 Mbit/s link beside CUBIC, own / TCP, on real sockets behind a kernel token bucket:

| Design | 500 ms buffer | 100 ms | 20 ms | Also |
|---|---|---|---|---|
| Fixed rate | 94 / 1 | | | |
| QUIC (iroh) | 89 / 6 | | | 47% goodput at 2% loss |
| Prototype: a 30 ms delay target, and a competitive mode after 2 s of high delay | 41 / 54 | 16 / 79 | 95 / 0.3 | |
| **A 6 ms target, and a floor of 42% of the capacity** | 38-40 / 57-58 | 39-40 / 55-58 | 50-52 / 44-45 | |

The prototype had to detect its competitor, and a 20 ms buffer never reaches a 30 ms target. The chosen design has no
modes. Its target fits every buffer, so it always yields, and the floor is always there. The floor needs the capacity even
if TCP was there first. Twelve fragments sent back to back leave a busy bottleneck at its rate, whatever else is queued.

## Measurements

Real processes on two machines, `benchmarks/transport.py`: encrypted and repaired 64 KiB messages to eight receivers at
80 to 250 ms, 30 s after 6 s of warm-up, three runs. Headers limit goodput to 96%. The last two changes below came later.

| Case | Goodput | Queue, median | Queue, greatest |
|---|---|---|---|
| 20 Mbit/s | 94.5-95.9% | 7 ms | 9 ms |
| 5 Mbit/s, planned for 20 | 94.2-96.3% | 6 ms | 30 ms |
| 2% loss each way | 92.3-94.0% | 7 ms | 27 ms |

Single runs of an earlier revision: with CUBIC started first, 39 / 57, 41 / 56 and 50 / 46; beside BBR, 44 / 52.
Sixteen simulated nodes at 1.3B, which know their rates, have the same epoch times with and without the controller.
Reports cost 0.4% of the bytes.

## What each part fixed

| Part | Without it |
|---|---|
| Growth of 3% a second, which accelerates only after seconds without a queue | Chosen by calculation: faster growth overflows a 20 ms buffer before a report arrives |
| Twice the gain above the target, and no estimate of the queue in a new peer's base delay (one change) | TCP, started first, kept 28% at 20 ms; then 52% |
| Overload is judged from pairs of one peer's reports, which need no base delay | At a quarter of a 5 Mbit/s plan, every base delay included the full buffer, and goodput was 28% (virtual time) |
| The floor also raises an uplink rate that a single peer never updates | 23% beside TCP with one receiver; then 37% |
| The rate returns after one isolated overload | One run of three lost a fifth of its goodput in two cases at once (76% and 75%), probably to a stall between the machines. It did not recur, which does not prove this change |
| The rate returns at once after a drain | 30 new peers at 5 Mbit/s held it at 64% for 12 s (virtual time) |
| An overload of the uplink releases the peers' limits | 60% goodput 8 s after the link fell to a quarter (virtual time) |

## Wrong guesses

- Correcting a new peer's base delay by the uplink's current queue looked necessary. One slow receiver's queue then passed
  from each new peer to the next, and held the rate at its floor.
- Loss averaged per peer was seconds old when that peer's turn came again.

## Open

- With 30 receivers, 200 kB messages and 5 Mbit/s, each base delay is renewed only every 10 s. The queue reaches 100 to 500 ms.
- 0-30 ms of jitter in each direction gives 54-71% goodput; the prototype reached 95%. A 6 ms target costs that.
- TCP at 250 ms with a 20 ms buffer got 17% in 30 s.
- The first second on a slow link overshoots by up to the whole buffer.
- Nothing adapts below 32 datagrams a second.
