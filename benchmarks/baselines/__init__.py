"""Reference training runs that the mesh is compared with; see docs/performance.md."""
