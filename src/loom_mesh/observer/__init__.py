"""Follows and verifies a run through the HTTP API of its nodes, without a key, a vote or a task."""
