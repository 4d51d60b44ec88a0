"""Frozen: the rules and the learner of release 0.4.0. It imports the modules of `genesis_4` that had not changed."""
