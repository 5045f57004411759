# The restart of any node kept the unsettled duplicates of its whole site.

Status: fixed

- **Found by** a model reviewing the refill of restarted nodes.
- **Cause:** each restart begins a register epoch, and the proof for a duplicate's delete required an unchanged epoch. During a rolling restart of 1,500 nodes, an epoch can last only 15 s.
- **Fix:** a later epoch is accepted if each of the three holders has been a member since the proposal, and has seen no node leave the site. Rendezvous hashing has then selected those three throughout. An epoch is retired only after all but one of its members have seen it, so the holders cannot all miss a departure.
- **Tests:** `TestRestartEndsOnlyTheHistoryOfItsOwnRegisters`, `TestHistoryIsIncompleteAfterATemporaryChangeOfHolders`, `TestHistoryWaitsUntilTheHoldersHaveTheLayout`.
- **Cost:** two fields in a holder's reply to a read. A holder of an earlier build lacks them, and the duplicate then stays.
