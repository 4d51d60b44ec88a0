"""The node core and the asyncio runtime that drives it."""
