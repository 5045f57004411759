# One stopped node keeps all later erasures `pending`.

Status: open

- **Found by:** a model reviewing the journal.
- **Symptom:** an object that no node had any more stayed `pending` while an unrelated node was stopped. Among 3,000 nodes, one is always down.
- **Cause:** the stopped disk had an open volume, so it may hold an unfinished append that any later upload repeats.
- **Fix:** none. Take two executions: in one, a client's first attempt reached only that disk, and the client repeated it later without a key; in the other, there was no first attempt. Every running process has the same state in both, and `erased` is false in the first. So `pending` is the only safe answer until the node returns or is confirmed destroyed.
- **Not built:** a running gateway knows its own unfinished appends, so the wait could be limited to volumes whose writer is gone too. That would not end the symptom: a node that crashes is normally also the writer of volumes on its own disk.
- **Test:** `TestStoppedStoreDelaysNoUnrelatedErasure`, expected to fail.
- **Cost:** none.
