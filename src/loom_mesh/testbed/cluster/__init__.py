"""Runs a scenario on real node processes: launches them, injects faults and records a history."""
