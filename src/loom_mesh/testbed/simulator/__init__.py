"""A seeded virtual-time simulator that drives the real node core and transport."""
