"""The network between real node processes: throttled links, latency, loss, firewalls and partitions."""
