"""Train one model on untrusted volunteer machines."""

__version__ = "0.2.0"
PROTOCOL_VERSION = 1  # The latest that this build implements. A run activates a later one with `loom steer upgrade`.
