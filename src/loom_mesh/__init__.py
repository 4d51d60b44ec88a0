"""Train one model on untrusted volunteer machines."""
