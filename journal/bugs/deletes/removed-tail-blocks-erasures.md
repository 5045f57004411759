# After a store was killed during uploads, every later erasure stayed `pending`.

Status: fixed

- **Found by:** a model that killed stores during keyed uploads, in 2 of 3 rounds.
- **Symptom:** "the last appends to volume V on node N are still unread", until node N restarted. No file of that volume existed.
- **Cause:** an append reached only some stores, and its shard was removed before the leader had recorded that tail. The store still answered each fence with the count in its memory,
  which the recorded end could no longer reach.
- **Fix:** the leader ignores that count once the shard has left the volume's record. The store must still confirm that it has no needle of the tail.
- **Test:** `TestNeedleCountOfARemovedWriteReplicaBlocksNoErasure`.
