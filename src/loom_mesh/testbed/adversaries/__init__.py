"""Fault-injection behaviors that make a test node deviate from the protocol."""
