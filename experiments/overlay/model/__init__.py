"""A datagram-level model of the lean overlay. It models sizes and timing, but no signatures or payloads."""
