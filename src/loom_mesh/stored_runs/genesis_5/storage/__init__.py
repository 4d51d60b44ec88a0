"""The records of a store."""
