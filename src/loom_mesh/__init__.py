"""Train one model on untrusted volunteer machines."""

__version__ = "0.5.0.dev0"
PROTOCOL_VERSION = 4  # The only one that this build runs. `loom steer upgrade` ends a run for a later one.
