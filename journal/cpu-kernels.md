# CPU kernels

## Problem
The NumPy reference runs at 0.6 to 0.7 times PyTorch fp32. A prototype reached about 1.4 with scalar numba loops and
BLAS. Its int8 variant needed `torch._int_mm`, which imports torch and returned wrong values when limited to AVX2.

## Design
Kernels use an explicit 16-lane vector type, because LLVM does not vectorize strict float reductions. One packed layout
serves both operands: quantizing columns needs no shuffle, and quantizing rows adds one 16 x 16 byte transposition.
The product kernel reached 250 to 355 billion multiply-adds a second on the shapes of the linear layers, when a bare
`vpdpbusd` loop reached 288 (Zen 5; both vary with the load on the host).

## Gain of each change
Measured on a busy Zen 5 machine, at 512 tokens per step unless stated. Differences under 5% are noise.

| Change | Gain |
|---|---|
| Vector kernels, int8 products, attention that skips masked strips (commit c24dcc1) | about 3,500 to 13,100 tokens/s |
| glibc keeps freed memory: 5,552 page faults per step became 32 | 13,100 to 23,600 tokens/s |
| Padding, allocation and limbs on both operands inside one call | A 21 x 38 x 21 product: 87 to 6 us. 448 x 1024 x 118 at 15 bits: 5.9 (float64 BLAS) to 1.5 ms. An epoch of 16 steps: 1.38 to 0.85 s |
| Prefetch each sequence before attention; stop inlining the two largest subroutines (measured together) | +10%; compilation 22 to 17 s |
| Prefetch in the row kernels and the quantizer | +1%; +6% at 1,024 tokens |
| Quantize the backward operands in the forward pass | +5%; none at 256 or 1,024 tokens. Kept because saved inputs shrink to a quarter |
| Stacks of matrices on the int8 kernels | Orthogonalization in an epoch of 32 steps: 0.37 to 0.12 s |
| Without a dot product instruction, store int16 codes and use `vpmaddwd` | Zen 3: 13,100 to 14,300 tokens/s. AVX2 on Zen 5: none. Portable: 3,300 to 4,100 |
| One malloc arena for all threads | Private memory of a node: 158 to 99 MiB |

## Wrong guesses
- We tuned the training step first. A profile of a whole epoch then showed that 12,000 small or wide products of the
  sketch code cost more than training.
- Transparent huge pages gained nothing (-2% to +3%).
- The first AVX2 kernel (commit feff30d) avoided the saturation of `vpmaddubsw` by moving signs with `vpsignb`. We
  predicted 40% from replacing it, on a guess about execution ports, and got 6% to 9%. Either form needs at least four
  instructions per 32 multiply-adds, as float32 FMA does, so AVX2 cannot approach the ratio of VNNI.
- numba's cache ignores changes to callees in other files. Cache names now include a hash of all kernel sources.

## All cores busy
Nodes trained 22,000 tokens/s, against 38,000 to 60,000 for a bare step on an idle core. `benchmarks/busy_cores.py` on
two 8-core Zen 5 virtual machines, with one process and with eight:

| Workload | Quiet host | Busy host |
|---|---|---|
| Product within the L2 cache, billion multiply-adds/s | 342; 304 | 243; 241 |
| Memory read and rewritten, GB/s | 25.6; 12.1 | 10.9; 7.5 |
| AdamW step, tokens/s | 43,700; 39,000 | 23,700; 22,900 |
| The mesh's task, tokens/s | 38,700; 30,500 | 20,100; 20,000 |

So the host's load matters more than our own. The virtual cores behave as hyperthreads, although the guest reports one
thread per core: the clock stayed near 2.9 GHz while independent `vpdpbusd` ran at 3.6 to 5.9 billion a second. The task's
optimizer added 13 to 28%. There were no page faults, Python took 7 to 9%, and the task was as slow outside a node as
inside, which rules out the GIL.

No change below alters a bit. Versions alternated every few steps, at 1,024 tokens per step:

| Change | Time |
|---|---|
| Together: quantize four rows at a time and both axes in one pass; attention saves int8 operands and softmax statistics; fused feed-forward block that recomputes its projections; `hide_value` | -9% |
| Of that, `hide_value`, which stops LLVM from spilling one pointer per row, with `vpermt2b` packing | about -5% |
| Save the projections instead of recomputing them (the loser is commit dacb9ae) | -5% |
| One kernel call per linear layer and feed-forward block | -2% |
| Task only: fused Newton-Schulz iterations, and bases quantized once | -4% |
| Task only: skip the weight gradients of hidden units that the group does not train | -6% |
| Prefetching in the quantizer or inside products; blocking for the L1 cache; a 16 x 1 tile | within 1%; dropped |
| Huge pages for the heap | -2 to -4%; dropped, because glibc reads the setting only at process start |

The step of the 10M model became 10% faster, that of the 100M model 5%, and AVX2 code about 6%. For the whole task, three
alternations with eight processes gave these thousands of tokens/s, old to new:

| Machine | 8 sequences per step | 16 |
|---|---|---|
| 1 | 20.2 to 34.0; 26.3 to 36.0; 25.6 to 35.2 | 30.0 to 34.6; 21.2 to 36.4; 23.8 to 27.8 |
| 2 | 21.5 to 28.8; 23.0 to 34.0; 27.7 to 38.3 | 31.3 to 46.5; 33.6 to 48.7; 38.4 to 53.7 |

We blamed memory first and predicted a factor of 1.7 from keeping activations in the L2 cache. But a busy sibling slows
a cached product by 1.5 and the whole step by only 1.7, so recomputation spent the scarcer resource.

## Remaining time
By sampling an AdamW step: products about 50%, quantization 16%, Python and allocation 8%, softmax and rotation 6%,
norms 6%, SwiGLU 5%, AdamW 3%. Column steps span all tokens of a batch, which forces a second pass over each gradient.
Steps per sequence would remove it, but change the bits.
