"""Train one model on untrusted volunteer machines."""

__version__ = "0.4.0"
PROTOCOL_VERSION = 3  # The only one that this build runs. `loom steer upgrade` ends a run for a later one.
