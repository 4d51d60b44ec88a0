"""Model, optimizers, data, sketches and averaging. Knows nothing of peers."""
