"""Frozen: the rules and the learner of releases 0.2.0 and 0.3.0, which wrote genesis versions 3 and 4."""
