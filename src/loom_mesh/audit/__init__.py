"""Replay of finalized updates."""
