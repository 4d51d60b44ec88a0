"""Durable storage of the chain, votes and snapshots."""
