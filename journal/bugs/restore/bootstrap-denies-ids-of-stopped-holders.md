# Live objects answered 404 after both directories were bootstrapped without a restore

Status: narrowed

- **Found by** a model reading the journal, and shown by one testing the operator's tools.
- **Symptom:** an object's four holders were stopped, and both directories were bootstrapped anew. Gateways with an empty `data_dir` answered 404 until a holder returned.
- **Cause:** only a store's report told a lost key from one that never existed, and two new directories look like a first installation.
- **Fix:** the operator supplies that fact. `directory bootstrap` records its time, unless it has `--new-cluster`. For 7 days from then, a directory that no rebuild or restore has filled says that it may lack keys. If both say so, an unknown key gives 503.
- **Rejected:** 503 for every unknown key, which would make mistyped IDs retryable in every cluster for good. Waiting for the registered stores, since the stopped ones are not registered. Dating an ID by its volume counter, whose random gap is worth hours.
- **Remainder:** 404 if no holder has returned after 7 days, or if both directories lose a key by a rollback. The limit keeps a first installation without the flag from answering 503 for good.
- **Test:** `TestNewDirectoriesDenyNoKeyOfStoppedStores`, `TestRebuiltDirectoryLacksNoEarlierKey`, `TestUnknownKeyIsNoEvidenceWhileBothDirectoriesMayLackEarlierOnes`. `TestKeyOfStoresThatStayStoppedIsNeverDenied` is expected to fail.
- **Cost:** a flag, a file and a message field. A cluster that is installed without the flag answers 503 for foreign IDs in its first week.
