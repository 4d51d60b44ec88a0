# A benchmark in which an exchange can help

## Problem

One unthrottled core reached the largest old target in about eight epochs' time, so every distributed method lost to it, and
tuning for that benchmark ended at one group (`baselines.md`). The benchmark now states a node speed of 32, 256 or 5,000 tokens/s,
and counts only tokens against it. All runs are in `benchmarks/baselines/results/runs.jsonl`. Training is real, and time is simulated.
The old code and its 740 runs are in commit `ed5b38b`.

## Targets

The corpora grew from 25 to 145 MB each, and the validation set from 128 to 2,048 sequences. SOAP was tuned on the tune
datasets by single changes: 11 settings at 4M tokens, 9 or 10 at 16M, and 3 or 4 at 64M. The optimum is flat: all SOAP settings at 16M
lie between 0.9694 and 0.9737 on code, and Muon gives 0.9794. The 4M and 16M targets are means of three new seeds, which differ by up to
0.004 and 0.001. The other entries are one run. Near 16M, 0.005 in loss is 9% in tokens.

## SparseLoCo at 256 tokens/s

Each change alone, on the tune corpus, from 4 peers, 5.3M tokens a peer and a loss of 0.9780:

| Change | Loss |
|---|---|
| Muon instead of SOAP inside | 0.9867 |
| Rounds of 2 steps instead of 4; of 8 | 0.9734; 0.9769 |
| Inner rate 0.0026 instead of 0.0018; outer rate 1.7 instead of 1.3 | 0.9732; 0.9733 |
| No damping of SOAP's steps | 0.9735 |
| Residual decay of 0.97 | 0.9801 |
| 6 peers | 0.9669 |

The prototype's rival used Muon and reached 2.8 times one node. SOAP and these changes together give 3.6 with 8 peers on the
tune corpus, and 3.95 and 3.66 on two seeds of the report corpus. The rival is therefore a third stronger than the design assumed. A run
with 12 peers was stopped unfinished, so more peers may still gain a little.

At 32 tokens/s, 8 to 16 peers lie within 0.011 of each other (10 runs). A first report run that also took over the higher outer rate
and dropped the damping lost 0.035, and was repeated with the tuned settings. At 5,000 tokens/s, 2 and 3 peers differ by 0.003
(8 runs). hivemind's PowerSGD got only two runs, on the report corpus, so its row is under-tuned.
