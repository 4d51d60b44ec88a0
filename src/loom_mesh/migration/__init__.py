"""Reads the runs of genesis version 2. Their rules and their learner are frozen here, and used nowhere else."""
