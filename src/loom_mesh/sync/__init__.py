"""Catch-up, recency and history, without I/O. This level has their service and the downloads that they share."""
