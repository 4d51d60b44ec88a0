# Path requests, and the denial of service that remains

**Found by** the [adversarial review](adversarial-review.md), and in the leads of an independent tester of the guards.

**Symptom.** On the in-memory network, requests for dial-backs from two members spent nearly all of a public node's
TRANSPORT account, and those of one unadmitted key more than the quota of all such keys. Challenges need that account.

**Cause.** Replies are larger than requests, only requests had a per-peer quota, and dial-backs had none.

**Fix.** Once half of the account is spent, a peer gets 16 path requests per window. Dial-backs for unregistered keys
count against their shared quota.

**Cost.** A newcomer's reachability test uses more of that quota.

**Test.** `test_path_requests_leave_transport_bytes_for_other_peers` in `tests/network/test_invalid_traffic.py`.

Thirty members could still spend the account. Its last quarter now pays for no dial-back, and for a lookup only among a peer's first
six requests. Under a fixed cap, enough hostile members with an honest member's demand remain indistinguishable from load.

## No fix within the design (by reasoning, not measured)

| Limit | Reason |
|---|---|
| False NAT class, rate or speed that is too low | A node can behave exactly like one that has it |
| A parent that delivers just before the timer | So does an honest parent on a slow link; a shorter timer replaces both |
| An all-hostile core, set of collectors or directory | Any sample can be; a larger one lowers the probability but takes bytes of the cap |
| Floods from forged addresses | The source cannot be verified without a reply, which costs as much |
| Receivers that all lie about delay | Their reports are the only measurement of the path |
| Holders of the admission or steering keys | They define who is a member |

## A fix is conceivable, and was not tried

- Invalid aggregates that cost a large leader 5 s, padded attendances, idle aggregators, four downloads per account, rates
  that are declared too high, and grinding for a replica.
- Forward secrecy, and impersonation with a stolen secret: both need a handshake for each pair.
- Authentication and TLS for the HTTP API and the test bed's port.

## Leads that needed no change (by reading)

- A RESYNC or a REPORT is about as large as the datagram that causes it, or smaller. The smallest fragment has 112 bytes
  and causes six NACKs, about three times as much. Dial-backs are about twice their request.
- A part that the API serves under another epoch's URL is still the blob that its digest names.
