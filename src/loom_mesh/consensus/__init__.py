"""BFT finalization, without I/O."""
