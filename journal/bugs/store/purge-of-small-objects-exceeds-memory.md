# A purge of small objects exceeded `memory_limit`.

Status: fixed

- **Found by:** a model testing the storage core.
- **Symptom:** purging every eighth of 140,000 objects of 400 bytes took a node with a limit of 256 MiB to 317 MiB.
- **Cause:** a batch counted record bytes, but its intent holds whole blocks of 4 KiB.
- **Fix:** a batch counts each block that it touches once.
- **Test:** `TestPurgeBatchCountsEachBlockOnce`.
- **Cost:** scattered small needles take up to eight times as many intents.
