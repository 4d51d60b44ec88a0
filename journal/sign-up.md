# Sign-up, and credit by person

## Problem

A trial of 0.3.0 as a new user found that strangers could not sign up. Each needed a private line of 3,216 characters (650 with
`--genesis-url`), and automating `loom invite` put online the key that initially also steers the run. Credit could not be matched to
people: a volunteer joined under a founder's name, and only the keys distinguished their rows.

## Matching a label to a key

| Option | Verdict |
|---|---|
| The label on the chain | Publishes personal data, and changes a record |
| Scan the ledger for each Join | Needs every old epoch, which no node has to keep, and every earlier run |
| `used_invitations` | Names no key, mixes used with revoked, and drops an id at its expiry |
| **`Account.admission_id`** | A hash of the invitation's signature. It is in the verified state, and in expired and inherited accounts |

The operator's file therefore holds ids and no secret: 310 bytes per invitation. An id in `used_invitations` without an account is revoked.
After the expiry the chain cannot tell that. Accounts from before genesis 5 have no admission id, but those releases had no labels either.

In a CSV file, the delimiter is the first one under which a header has the label column and all rows fit that header. A single
column with an unquoted `Roe, Zoë`, as a spreadsheet in a semicolon locale saves it, thus stays one label. A first version tolerated extra
empty cells, which read the mistyped row `Roe, Ann,` as `Roe`. Of 92 generated variants of two files, two gave a wrong result without an
error: a closing Markdown fence became a label. A footer row would too, and nothing distinguishes it from a person.

## The page

| Question | Chosen | Rejected |
|---|---|---|
| Who signs | Nobody online: a pool of max(10, 1%) lines. That is 40 at 4,000 nodes, where 236 stolen lines would break the hostile bound (calculated) | A delegated key needs a chain rule, and its thief has no limit |
| Approval | Commands on the server's directory | A page with a password adds sessions and CSRF. A check for a loopback client passes every request behind a proxy |
| When a line is assigned | At collection, by POST | At approval, ten people who never return would hold the whole pool. With GET, a link preview would collect it |
| How long it stays | 15 minutes, counted in the pool | Shown once, it is lost with a response. Kept, the server accumulates unused lines past the limit |
| State | SQLite with a rollback journal and `secure_delete` | A write-ahead log keeps erased lines |
| Server | The API's h11 server, with POST added | A web framework is a dependency for four routes |

The retention limits admission to four pools an hour, or 160 people at 4,000 nodes (calculated). The default rate limit is lower.

## Measurements

Real processes on two shared cores. Eight clients took 4,000 people through request, approval, collection and download, with a pool of 40,
no effective rate limit, and an advanced clock for the erasure. The server got SIGKILL every 2 to 5 s, 21 times. One run took 72 s, and gave 4,000 distinct lines. A response took
24 ms at the median and 252 ms at the 99th percentile. There were 4,002 requests: two were stored just before a kill and sent again. Such a duplicate stays
pending, and nobody has its token.

The commands first measured about 5 s each, of which 3 s were Python compiling modules without a bytecode cache. That chain had three epochs and no invited account.
`loom invitations` verifies one state with the light client, as `loom credits` does.

## Times at 4,000 members

`python -m benchmarks.collective_tools DIR` stores 10,000 synthetic epochs of the 1M model. Each replaces one member, and none merges an update.
These are the slowest of three real runs, in seconds, with the command and the node's API on one AMD EPYC core:

| Command | With a `--trusted-checkpoint` 100 epochs old | From the genesis |
|---|---|---|
| `loom invite --labels`, 4,000 rows, with `--genesis-url` | 11 | 25 |
| `loom invitations`, 10,000 invitations | 9 | 21 |
| `loom credits --labels` | 8 | 21 |
| `loom eval`, 59 kB of text | 9 | 23 |
| `loom node --observe`, until it has caught up | 13 | 27 |
| `MeshClient`: status, credits and weights | 7 | 24 |

They log their progress to standard error. `loom signup` reads no chain: `add` takes 5.7 s for 40 lines that each hold the genesis (1 MB),
and `list --all` or `export` 0.8 s for 4,000 requests.

## Not solved

The page cannot see the chain, so it hands out an expired line, and the volunteer's node reports that. It verifies no contact. Many addresses can use up the
total rate, or the server's 64 connections, and so keep others out; neither gets them a line.
