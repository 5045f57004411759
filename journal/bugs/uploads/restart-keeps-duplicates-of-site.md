# The restart of any node kept the unsettled duplicates of its whole site.

Status: fixed

- **Found by** a model reviewing the refill of restarted nodes. On 2 x 8 real nodes, one restart in each site during a link cut kept the objects of 32 of 114 failed uploads. With the fix it kept 9 of 107; three eighths of the registers have a restarted holder.
- **Cause:** each restart begins a register epoch, and the proof for a duplicate's delete required an unchanged epoch. During a rolling restart of 1,500 nodes, an epoch can last only 15 s.
- **Fix:** a later epoch is accepted if each of the three holders has been a member since the proposal, and has seen no node leave the site. Rendezvous hashing has then selected those three throughout. An epoch is retired only after all but one of its members have seen it, so the holders cannot all miss a departure.
- **Tests:** `TestRestartEndsOnlyTheHistoryOfItsOwnRegisters`, `TestHistoryIsIncompleteAfterATemporaryChangeOfHolders`, `TestHistoryWaitsUntilTheHoldersHaveTheLayout`. 99 seeds of the simulator passed, two of which reached this proof.
- **Cost:** two fields in a holder's reply to a read. A holder of an earlier build lacks them, and the duplicate then stays.
