"""The fast CPU backend: explicit SIMD kernels, compiled by numba, with the same bits as the NumPy reference."""
