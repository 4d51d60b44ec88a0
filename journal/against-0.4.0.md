# Alternating runs against release 0.4.0

**These runs of 512 nodes show no gain.** The new commit's median time to the target was 1.43 times the release's, which lies inside the release's range. The machine's host slowed three of the six runs, and each commit broke P5 once.

## Method

Real processes on one virtual machine of 32 cores, whose host has other tenants. Release 0.4.0 (`b26297fc`) alternated with `692e4bc9`, after one run of eight nodes each to compile the kernels.
Each had its own virtual environment and **its own scenario file, with a payload of 6 kB and 7 kB**, so the comparison includes [that setting](short-epoch-tasks.md#512-nodes). Both read [the same corpus](../docs/performance.md#reproducing), `code_report`.

```sh
loom cluster run scenarios/benchmark-512.toml --seed 7101 --duration-epochs 80 --set time_compression=3 \
    --set validation_interval_epochs=2 --set ends_at_target_loss=true --set 'target_losses=[1.9]' --output-directory runs/512
python -m benchmarks.mesh_speedup runs/512/report.json
```

## Results

The time to the loss 1.9 is the machine's. Rates and epochs are in true seconds, three times as long, and include the first eight blocks, which merge nothing. The last column sums the time for which the virtual cores waited for the host's.

| Run | Commit | Seed | Time to 1.9, s | Epoch, s: median; 99% | Tokens/s | Worst window, of the cap | Broken | Wait for the host, core-seconds |
|---|---|---|---|---|---|---|---|---|
| 1 | `b26297fc` | 7101 | 237 | 12.2; 61.5 | 2,131 | 92% | Nothing | 25 |
| 2 | `692e4bc9` | 7101 | 223 | 13.4; 48.8 | 2,080 | 90% | Nothing | 5 |
| 3 | `b26297fc` | 7102 | 218 | 11.3; 46.6 | 2,376 | 100% | Nothing | 14 |
| 4 | `692e4bc9` | 7102 | 371 | 20.8; 74.1 | 1,586 | 94% | Nothing | 358 |
| 5 | `b26297fc` | 7103 | 408, not valid | 19.4; 61.1 | 1,555 | 113% | P5 10 times | 836 |
| 6 | `692e4bc9` | 7103 | 339, not valid | 20.1; 62.1 | 1,835 | 115% | P5 4 times | 883 |

The medians are 237 s (218 to 408) for the release and 339 s (223 to 371) for the new commit, with the invalid runs. In the only pair on a quiet host, the new commit was 6% faster, which is less than the 8% between the release's two quiet runs.
An earlier trial with seed 7100 and `3de581bf` took 236 s against the release's 239. Both were valid, and their fullest windows had 85% and 97% of the cap.

## What they do not show

- **A loss.** Runs 4 to 6 waited for the host 14 to 180 times as long as the others, and the compression triples each such delay. Two of those three runs were the new commit's. We did not show that this explains all of run 4.
- **The speed-up `S`.** The target is reached after about 40 epochs, a 25th of the benchmark, and the start takes a quarter of that time.
- **Anything about 4,000 nodes,** for which most changes were made. [Their table](where-the-time-goes.md) has that comparison.
- **That either commit keeps the cap on starved machines.** The three overruns that we read in run 6 were in block 8, just before the first merge, as [in the previous comparison](against-0.3.0.md). Those of run 5 were in block 11. Neither was traced.

Runs 4 and 6 ended with 429 and 441 nodes behind the last block, and the other four with none. Both passed the check of progress. Their logs were not kept, so the cause is open.
