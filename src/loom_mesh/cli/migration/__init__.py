"""The steps of `loom migrate` that read and write a data directory."""
