"""Records and the state transition."""
