"""Checks the promises and computes the report, as pure functions of a recorded history."""
