"""Decides whether the node's tip is the latest epoch of the mesh, and detects forks."""
