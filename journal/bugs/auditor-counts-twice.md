# An auditor's verdict counted twice

**Found by** a simulation with one remaining outsider.

**Cause.** A case kept only the auditors that owed a verdict. The replacement of a departed one could be the author of the first
verdict, which then passed the case alone.

| Option | Outcome |
|---|---|
| Discard the first verdict and draw two auditors | No new state, but each departure repeats a replay that takes hours |
| A new field for the authors | Changes the state root in every epoch with a pending case |
| **Keep all drawn nodes, the authors first** | The counts of verdicts already tell how many they are. A case's encoding changes only with its first verdict |

**Fix (protocol 3).** No author is drawn as a replacement. If no other node is eligible, the threshold falls to one, as in a new draw.

**Test.** `test_replacement_auditor_has_given_no_verdict_on_the_case` in `tests/chain/test_audit_cases.py`.
