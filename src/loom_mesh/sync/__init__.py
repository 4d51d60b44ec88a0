"""Catch-up from deltas and snapshots, without I/O."""
