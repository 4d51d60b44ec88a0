"""Launcher, scenarios, adversaries, simulator and promise checker."""
