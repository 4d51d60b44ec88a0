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

## Remaining time
By sampling at 512 tokens: products 38%, quantization 19%, Python and allocation 14%, softmax and rotation 8%,
SwiGLU 7%, AdamW 5%, norms 4%. Fusing SwiGLU with the quantizer and the products, so that the widest activations stay in
the L2 cache, is the next candidate. It is untried; column steps span all tokens of a batch, so it needs two passes.
