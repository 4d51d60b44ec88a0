# A large chain state never arrived

**Found by** an independent tester of pruning. With a state of 99 kB and a cap of 39 kB, eight newcomers obtained no old segment in
80 epochs, and 77 of 189 entries were lost when the founders left.

**Cause.** Repair cancels a download after eight epochs without progress, and the chunks of a state did not count as progress. They
were kept only in memory, so each attempt started from nothing. After eight attempts the node stored its share as complete. Catch-up
had the same mistake: it dropped a state that peers were about to delete, and chose another that expired as soon.

**Fix.**
- Each chunk is progress, and is stored until its state is complete, so a download also survives a restart.
- Catch-up cancels no state while its chunks arrive. After one has expired, it takes those at segment starts, which peers keep. It
  does not skip again if the entries are smaller than the state.
- A share is given up only if at most a third of six likely holders report it. It is then not stored as complete, every scan tries
  it again, and the status shows it. It still blocks no join: a run that has already lost an entry could otherwise admit nobody.
- A scan that finds a part of the share missing withdraws the stored mark, including a false one of release 0.2.0.
- Four lost slices no longer hide the other slices of their stripe.

**Cost.** A downloaded state is written twice.

**Tests.** The first four of `tests/sync/test_repair.py`, two of them with 4,000 accounts at the stand-in's cap.
