# A delete under a site's time that was ahead made both sites rewrite its volume without end.

Status: fixed

- **Found by:** a model testing the storage core.
- **Symptom:** a directory started while its site's clocks were an hour ahead, and they were corrected after some deletes. With `erase_deadline` at 40 s, one volume was rewritten 40 times in 70 s, and kept the bytes.
- **Cause:** a tombstone in the future counted as trash only while the volume's garbage was younger than the retention. The rewrite that dropped the needle reset that age. So it was trash again, and the next rewrite copied it back from the retired shards.
- **First fix:** the age included the retired shards. Each rewrite for other deletes still reset it, so the needle could stay until its date.
- **Fix:** the [elapsed time in Raft](../../decisions/directory/elapsed-time.md) dates tombstones. One that is in the future all the same gets the present date, by the command `RedateTombstones`. The rule about the garbage's age is gone.
- **Test:** `TestDeleteUnderAConfirmedWrongTimeIsPurgedAfterTheCorrection`, which replaces the planner's two tests of that rule.
- **Cost:** a second scan of the tombstone keys when a volume with trash is examined.
