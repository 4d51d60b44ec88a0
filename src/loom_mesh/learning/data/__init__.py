"""Training data: sources, content hashes and deterministic batch sampling."""
