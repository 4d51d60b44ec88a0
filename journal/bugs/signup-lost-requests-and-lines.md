# The sign-up page erased unseen lines, duplicated requests and mixed runs

**Found by** independent testers.

| Symptom | Cause | Fix |
|---|---|---|
| After an outage, a collected line was erased before anybody saw it | The retention started at the collection | It starts at the first display, or after a week |
| On a full disk, every page gave 500 | Each read first erased the lines that were due | A failed erasure is skipped, and the query hides such lines |
| A double click, or Back and a click, made two requests | Each submission drew a token | The token is derived from a session cookie and the form |
| The page named a new run and handed out the old run's lines | `add` replaced the run | It refuses while other lines are available |
| Behind a proxy that appends ports, all clients shared one rate limit | The address did not parse | Ports and brackets are removed, and another form gives one warning |

**Design.** The schema is unchanged. A hidden field instead of the cookie was rejected, because Back fetches the form again. Matching the name and address was rejected, because a
neighbour behind the same NAT could then get the request's URL.

**Cost.** A browser without cookies can still send two requests.

**Tests.** `tests/cli/recruiting/test_signup.py`.
