"""Authenticated, paced and metered datagram transport."""
