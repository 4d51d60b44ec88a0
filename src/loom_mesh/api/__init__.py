"""Read-only HTTP API, dashboard and verifying client."""
