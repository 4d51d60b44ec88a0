"""Array backends and kernels that give identical bits on every processor."""
