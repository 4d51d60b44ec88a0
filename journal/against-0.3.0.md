# Alternating runs against release 0.3.0

**This attempt measured no gain, and no loss either: none of its six runs is valid.** Four reached the timeout, and the other two broke P5.

## Method

Real processes on one virtual machine of 32 cores, whose host has other tenants. Release 0.3.0 (`4b11f5b`) alternated with `9ed5b8d6`, without a warm-up.
Each had its own virtual environment and scenario file, and both read [the same corpus](../docs/performance.md#reproducing), `code_report`. The timeout was 600 s a run.

```sh
loom cluster run scenarios/benchmark-512.toml --seed 9043 --duration-epochs 32 \
    --set time_compression=3 --set validation_interval_epochs=4 --output-directory runs/512
```

The newer launcher got SIGTERM at its first block that settles credit, and then ran its checks. Release 0.3.0 has no such early stop.

## Results

Times are true seconds, three times the machine's, except in the last column: it sums the time for which the virtual cores waited for the host's.
Rates and epoch times cover every block up to the last merge, including the first eight of `9ed5b8d6`, which merge nothing. A run that timed out left only the end of its log.

| Run | Commit | Tokens/s | Epoch, s: median; worst | End of training, s | Loss | Worst window, of the cap | Nodes' CPU wait | Verdict | Wait for the host, core-seconds |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `4b11f5b` | | | Epoch 15 at 1,569 | | | | Timeout; 9 of 15 epochs merged | 4,211 |
| 2 | `9ed5b8d6` | 1,473 | 12.2; 243 | 785 | 2.010 | 118% | 2.0% | P5 broken 23 times | 217 |
| 3 | `4b11f5b` | | | Before 948 | | | | Timeout, 30 epochs after the training | 1,623 |
| 4 | `9ed5b8d6` | | | 1,709 | 2.100, four epochs before the end | | 6% in the last samples | Timeout in the checks; 390 overruns in the log | 2,611 |
| 5 | `4b11f5b` | | | Epoch 15 at 1,711 | | | | Timeout; 6 of 15 epochs merged | 351 |
| 6 | `9ed5b8d6` | 1,224 | 22.3; 100 | 1,089 | 1.977 | 105% | 2.6% | P5 broken twice | 120 |

Runs 2 and 6 kept the other promises and passed the check of progress. Over their last 27 blocks they merged 3,046 and 1,654 tokens/s.
After 785 s their losses were 2.01 and about 2.6.

## What they do not show

- **Any ratio between the commits.** Release 0.3.0 left no report, so it has no rate, loss or verdict. Its one run that finished training did so sooner than runs 4 and 6.
- **The speed of either commit.** With one seed, the end of training varied by a factor of 2.2. In run 4 the hypervisor took about six of the 32 cores.
- **That the machine caused the failures.** Runs 2, 5 and 6 waited little for the host, and were slow too. We did not measure the disk, and did not trace the first block of 243 s.
- **That `9ed5b8d6` keeps the cap at 512 nodes.** Four of the five overruns that we read in runs 2 and 6 were in block 8, just before the first merge. Their cause is open.

## Wrong guesses

We sized the runs from epochs of 13 to 17 s, and tried the command with only five nodes. One trial at full size would have shown that the timeout was too short.
A repeat needs dedicated cores or a lower compression, and a summary that reads the history of an unfinished run.
[The earlier alternating runs of 64 nodes](real-speedup.md#runs-of-512-processes) are a complete comparison, of an older commit.
