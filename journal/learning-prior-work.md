# What the learner takes from earlier compressors

Sources opened: the READMEs of `epfml/powersgd`, `epfml/powergossip` and `epfml/ChocoSGD`, and the abstracts of
"EF21 with Bells & Whistles" and FetchSGD (arXiv:2007.07682). The full papers were not read.

| Method | Taken | Not taken, and why |
|---|---|---|
| PowerSGD | A low-rank basis that all workers share makes messages linear, so they can be averaged on the way. | Power iteration on the update. Bases from the layer's curvature gave 1.89 against 2.13 at epoch 16 ([learning-compressor.md](learning-compressor.md)). |
| PowerGossip | The basis comes from data that both sides already hold, so it costs no traffic. | State per edge. Peers change in every era, and all nodes must hold the same weights to sign one hash. |
| CHOCO-SGD | Compress against a public copy of the model. The finalized checkpoint is that copy: what a delta missed stays visible in the loss, and later tasks correct it. | A private model per node. An update must replay from a checkpoint and a batch alone. |
| EF21 | Its extensions name our two problems: partial participation and compression in both directions. Lost slices return to the residual, and the outer rate compensates for both quantizers. | Sending the difference from the last estimate. The subspace changes in every epoch, so the last delta predicts little of the next. |
| FetchSGD | State that need not be private belongs with the aggregate, in sketch coordinates. The staleness correction is part of the checkpoint, and the residual is a coefficient vector. | A sketch that ignores the data. Isotropic bases gave 4.23 against 2.41 at epoch 16. |
