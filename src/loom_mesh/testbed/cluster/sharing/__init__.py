"""The caches of `cpu.shares_results`. A node that reuses a result still waits for its emulated duration."""
