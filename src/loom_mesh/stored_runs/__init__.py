"""Read-only access to the runs that earlier releases stored."""
