"""Blocks, registry, beacon, assignment, credit, planner and the state transition."""
