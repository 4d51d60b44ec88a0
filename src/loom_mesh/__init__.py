"""Train one model on untrusted volunteer machines."""

__version__ = "0.3.0"
PROTOCOL_VERSION = 2  # The latest that this build implements. A run activates a later one with `loom steer upgrade`.
