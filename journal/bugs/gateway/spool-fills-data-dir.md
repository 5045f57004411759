# The spool took 96% of the free space in place of half.

Status: fixed

- **Found by** a model testing uploads.
- **Symptom:** with slow transfers that started together.
- **Cause:** reserved bytes that were not yet written still counted as free.
- **Fix:** the spool tracks its written bytes, and reserves at most half of their sum with the free space.
- **Test:** `TestSpoolReservesHalfOfTheFreeSpaceWhetherOrNotItIsWritten`.
- **Cost:** none.
