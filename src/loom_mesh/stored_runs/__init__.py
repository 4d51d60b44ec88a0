"""Read-only access to the runs that earlier releases stored.

`genesis_2` reads the runs of release 0.1.0, `genesis_4` those of 0.2.0 and 0.3.0, and `genesis_5` those of 0.4.0. All
are frozen, and import only `crypto`, `exact`, the `Store` and the modules beside them. Edit them only to follow a
change of those interfaces, and update their digests once `tests/cli/test_recorded_runs.py`, `test_released_runs.py` and
`tests/stored_runs/` pass.
"""
