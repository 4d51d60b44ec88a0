# A message that the budget refused counted as sent

**Found by** a review of the traffic cap, by reading. Each case was then reproduced in a test.

**Symptom and cause.** `MessageSender` dropped a copy without telling the state machine. `SendMessage.on_refused` now does.

| Refused | Before | Now |
|---|---|---|
| A relay's copy of a proposal or certificate, or its announcement | The child got no announcement, and its request was ignored | It is announced after six hops, so that the child tries its other sources first. That repeats until a later step of consensus replaces the message |
| A request for one | That holder was never asked again, and counted as failed | It is asked again |
| A repeated vote | Its receiver counted as silent, so failover filled further windows | It does not count |
| The first copy of a vote or report | Lost until a retry | It is tried again after one overdue time |
| A request for operations of a body, or its reply | It used up one of four attempts, or of two replies | It uses up none |
| A pushed, announced or requested operation | The peer counted as a holder, or its offer was forgotten | It is announced or requested again, at the latest after the next block |

Two related mistakes came from the same review:

- **A proposal that arrived before its lock or its round was dropped, but counted as delivered,** so the node neither forwarded nor requested it. It now waits for that certificate.
- **Two tables gave a message its account.** A `ViewStatus` was paid as FINALITY but needed the credit of polls, so a node with full peers could not ask for a lock. `get_consensus_account` is now the only table, and the sender's account follows from it.

**Cost.** A full relay still pays for the copies that no other source supplies. [The measurements](../sending-within-the-cap.md) give the effect on the windows.

**Test.** `tests/consensus/test_refused_messages.py`, and the tests of refusals in `tests/overlay/test_broadcast.py` and `test_bodies.py`.
