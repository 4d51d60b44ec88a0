"""The model and the learner."""
