"""Signatures, hashes and Merkle trees."""
