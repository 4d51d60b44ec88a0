"""Brings a node's ledger and weights up to the mesh, and serves the nodes that are behind."""
