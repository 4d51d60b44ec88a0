# The first upgraded node of a successor run ignored `--hours`

**Found by** an independent tester of the operator's tools.

**Symptom.** While its peers ran release 0.2.0, the node was still working 80 epochs after the end of its hours.

**Cause.** It waited without a bound to [hand over the retired run](retired-run-custody.md), which 0.2.0 cannot take.

**Fix.** A pause that the node's own limits start skips that wait, because the node keeps its store and resumes by itself. It warns that the
directory must be kept. After a signal, it still waits for an updated peer or a second signal, since its owner may delete the only copy.

**Result.** On real processes, the tester's script paused after 16 epochs.

**Obsolete** since protocol 3, in which no node of an older release takes part. That code and its tests are deleted.
