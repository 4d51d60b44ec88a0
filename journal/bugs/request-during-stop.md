# A request during a clean stop got status 500

**Found by** an independent tester's client record. The node logged "cannot schedule new futures after shutdown".

**Cause.** asyncio passes an accepted connection to the server a few iterations of the event loop later. One that arrived after the server
had cancelled its connections was served by routes whose executors had been shut down.

**Fix.** A stopped server aborts such a connection, like those in progress. All executors of the API are reached only through a connection
or a task that is cancelled before they close. The other executors belong to a `with` block or live as long as the process.

**Measured** on a real node under twelve clients, with up to twelve stops: one status 500 before the fix, and none after it.

**Test.** `test_connection_that_arrives_during_the_stop_never_reaches_the_handler` in `tests/api/test_server.py`.
