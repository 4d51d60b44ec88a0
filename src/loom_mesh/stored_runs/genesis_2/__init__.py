"""Frozen: the rules and the learner of release 0.1.0."""
