# An observer judges its sources by what they deliver

**Problem.** Release 0.4.0 polled its sources in turn, selected the highest claim, and took everything from that one: epochs, the confirmation of the tip and late proofs.
Independent testers showed on real processes that one slow, lying or cut-off source then froze the observer, kept it from confirming, or hid credit, although another source was healthy.

**Decision.** Claims, confirmations and late proofs come from all sources, each on its own thread. Only downloads select one. The options below were compared by reasoning, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Which source supplies a step? | Downloading from all at once multiplies a delta's bytes by the sources. A mean speed per source never measures a recovered one again | Each download demotes its source for nine times its duration. Slowness and hanging share one rule, and a slow source takes about a tenth of the time (calculated) |
| A slow source claims an epoch first | Using it at once lets the order of the polls choose. Never using it lets a faster source withhold epochs | It is used once the observer has been idle for as long as its latest download took |
| Who confirms the tip? | Any source: a frozen one then confirms while the observer is far behind. The highest claim: one lie then disables `latest` | Any source within two epochs of the claims of those that work and are not demoted. A download soon refutes a false claim of such a source |
| The lowest loss of missed epochs | The median of the sources' reports, as for members: with one or two sources, one liar causes or hides the alarm | A report only names an epoch, which the observer evaluates itself |
| A stored chain that no source can link to the trusted checkpoint | Exiting lets one source stop the observer | Status 503 and a stall reason. Only a stored or proven hash causes the exit |

**What remains.** A source that hangs costs one download timeout before it is demoted. If all sources relay late, nothing shows it, since blocks carry no time.
