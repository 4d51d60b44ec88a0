# Eigenbases without covariances or QR

## Problem

Sketches need the eigenbases of K-FAC's factors. The prototype kept each covariance and took a step of orthogonal iteration.
Covariances add 0.55 bytes a parameter to every newcomer's download. An exact Householder QR needs one sequential reflection per
column: 2,048 for each of 194 bases at 1.3B.

## Choice

In its own basis a factor is diagonal, so the spectrum stands for the covariance. A sample adds off-diagonal entries `C`, and the
first-order rotation that removes them has the angles `C[i, j] / (eigenvalue[j] - eigenvalue[i])`. The gap is regularized, the
angles' norm is bounded, and one Newton-Schulz step restores orthogonality. That is six matrix products, one of them at 15 bits.
The first sample repeats the rotation 16 times, from the identity.

QR was not built, so there is no comparison alone. With the prototype's other settings, the exact learner reached 1.457, and the
floating-point prototype with LAPACK's QR 1.448 (width 64, 12 groups, 260 epochs, one seed).

| Change alone, on [the small proxy](learner-tuning.md); noise 0.0015 | Loss |
|---|---|
| A third, or 2.7 times, the weight of a sample in the basis | +0.001; +0.002 |
| Least relative gap of 0.03, or 0.3, instead of 0.1 | +0.003; 0.000 |
| Basis entries in steps of 2^-9 instead of 2^-12 | -0.001 |
| A shared batch every 12 steps instead of 4 | +0.004 |

Sixty-four first rotations were no better than 16. Since a slow basis costs nothing, a wide model rotates only a slice of its
bases with each sample. With coarse bases and weights, the 1M model's checkpoint of 3.43 MB compresses to 1.94 MB in mid-run.

## No vote waits for a mirror

A shared batch follows from the run's seed and the number of non-empty deltas, so nodes fetch it 64 steps early. An empty delta
reads nothing. In a long outage the tasks stop, the deltas are empty, and the prefetched batches last. A new checkpoint has no
factors, and its first tasks and first delta derive them, so creating or exporting one needs no data. The cost is a slow first
task: minutes for the 100M model on one core.
