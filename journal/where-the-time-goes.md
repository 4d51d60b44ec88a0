# Where the time goes

`benchmarks/time_table.py` makes these tables from the event logs of real processes on `benchmark-4000.toml`.
