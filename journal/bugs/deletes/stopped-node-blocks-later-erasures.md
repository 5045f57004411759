# One stopped node keeps all later erasures `pending`.

Status: fixed

- **Found by:** a model reviewing the journal.
- **Symptom:** an object that no node had any more stayed `pending` while an unrelated node was stopped. Among 3,000 nodes, one is always down.
- **Cause:** the stopped disk had an open volume, so it might hold an unfinished append that any later upload repeats. With the old order of writes, no running process could rule that out.
- **Fix:** no append is known to only one machine. A writer's seal records how many records it has sent, and its reports then cover them. Its own store gets a record only after another store of the site, whose fence then bounds what the stopped one has. [The decision](../../decisions/gateway/two-of-three.md#no-append-that-only-one-machine-knows) has the options.
- **Remains:** `pending` until the node returns, if the writer and another holder stop within seconds of each other, or the volume is from before cluster version 6 and its writer has stopped.
- **Test:** `TestStoppedStoreDelaysNoUnrelatedErasure`, `TestOwnStoreGetsARecordOnlyAfterAnotherStore`, `TestStoreWritesWhatItHasReceivedAfterTheWritersCrash`.
- **Cost:** the writer's own sync starts up to 2 ms later, while the record crosses the link.
