"""The CUDA backend: Triton kernels that give the same bits as the NumPy reference."""
