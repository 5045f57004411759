# With little read memory, one paused download made reads of large clips fail.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** at a `memory_limit` of 256 MiB, with a download of 8 MB paused, each read of 16 MB got 503 after 10 s.
- **Cause:** a slow download moved to the spool only if over half of the memory was in use, but one read can need more than the other half.
- **Fix:** it also moves if a read waits for memory. Uploads need no change, since half of their least memory holds a part.
- **Test:** `TestPausedDownloadBelowHalfOfTheMemoryYieldsToALargerRead`.
- **Cost:** none. The first such read waits for up to a second.
