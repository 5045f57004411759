# A delete under a site's time that was ahead made both sites rewrite its volume without end.

Status: narrowed

- **Found by:** a model testing the storage core.
- **Symptom:** a directory started while its site's clocks were an hour ahead, and they were corrected after some deletes. With `erase_deadline` at 40 s, one volume was rewritten 40 times in 70 s, and kept the bytes.
- **Cause:** a tombstone in the future counted as trash only while the volume's garbage was younger than the retention. The rewrite that dropped the needle reset that age. So it was trash again, and the next rewrite copied it back from the retired shards.
- **Fix:** the age includes the retired shards. The needle stays trash until that age is 95% of `erase_deadline`, which older garbage reaches only if its erasure is overdue. The same case takes one rewrite in each site.
- **Rejected:** the retention as the limit of that age, because a volume with older garbage would then lose such trash at once. A new date for the tombstone needs a new command.
- **Open:** each rewrite for other deletes resets the age. If those recur, the needle stays until its tombstone's date and the retention have passed, without an alert. `erasure-status` says `pending`, and `admin compact` erases it.
- **Test:** `TestDeleteUnderAClockThatWasAheadIsErasedOnceByTheDeadline`, which replaces a test that required the end of the trash right after the retention, and so the start of the loop. `TestOlderGarbageDoesNotEndTheTrashOfAFutureDelete`, whose last step is expected to fail.
- **Cost:** such a needle keeps its space for most of `erase_deadline`. In a volume whose erasure is overdue, it has no retention.
