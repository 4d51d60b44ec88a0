"""Verification and replay."""
