"""Durable file system operations."""
