"""Train one model on untrusted volunteer machines."""

__version__ = "0.1.0"
