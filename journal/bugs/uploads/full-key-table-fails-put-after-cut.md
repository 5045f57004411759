# With full register tables, one transient 503 made a `Put` fail for good

Status: fixed

- **Found by** a model testing the clients. A `put` of 100,000 files filled the keys' share. A link cut of 2 s then ended the next `put`.
- **Cause:** after an attempt with an unknown outcome, the client never replaced its key, and the full tables refused that key each time.
- **Fix:** a holder refuses for lack of capacity only if it has no entry. If a majority does, the key has no object, and the error has `key_unused`. The client then replaces its key.
- **Tests:** `TestKeyIsReportedUnusedOnlyIfMostOfItsHoldersAreFull`, `TestPutReplacesItsOwnRefusedKeyOnlyIfNothingCanBeStored`.
- **Cost:** that field.
