"""Signature aggregation, broadcast and the exchange of sketches, without I/O."""
