# Live objects answered 404 after both directories had lost their key

Status: narrowed

- **Found by** a model reading the journal, and shown by one testing the operator's tools.
- **Symptom:** an object's four holders were stopped, and both directories were bootstrapped anew. Gateways with an empty `data_dir` answered 404 until a holder returned.
- **Cause:** only a store's report told a lost key from one that never existed, and two new directories look like a first installation.
- **Fix:** the operator supplies that fact. Unless `directory bootstrap` has `--new-cluster`, a directory that no rebuild or restore has filled says that it may lack keys. If both say so, an unknown key gives 503, until `admin confirm-new-cluster`.
  The leader commits the other site's answer, so the state survives the replacement of members and the rebuild of one directory.
- **What failed:** the first fix ended after 7 days, and kept the fact only in a file of the founding members. A store can stay stopped for longer.
- **Rejected:** 503 for every unknown key, which would make mistyped IDs retryable in every cluster for good. Waiting for the registered stores, since the stopped ones are not registered. Dating an ID by its volume counter, whose random gap is worth hours.
- **Second fix:** after a restore, an unknown key gives 503 until each skipped store has returned or is removed. An old backup lacks the key of a later rebuild, but names its holders, unless they are newer too.
- **Remainder:** 404 until a holder returns, if a rollback of both directories loses the key of a later rebuild, and no running gateway or store knows that key. The same follows a restore if all its holders are newer than the backup and unknown to it.
  Every running process then has the state of a cluster in which the rebuild never happened. Refusing in both executions is the first rejected option.
- **Why it does not answer 503:** a rollback of both directories equals an ordinary restart of both. Refusing unknown keys after each such restart needs an event that ends the refusal, and there is none: the holders may not be registered in the old state, and some registered machines never return.
- **Test:** `TestNewDirectoriesDenyNoKeyOfStoppedStores`, `TestKeyOfStoresThatStayStoppedIsNeverDenied`, `TestEarlierKeysStayPossibleUntilAnOperatorConfirmsANewCluster`, `TestRebuiltDirectoryLacksNoEarlierKey`, `TestUnknownKeyIsNoEvidenceWhileAStoreIsSkipped`, `TestRestoredDirectoryReportsSkippedStoresWithItsKeysUntilTheyReturn`, `TestUnknownKeyIsNoEvidenceWhileBothDirectoriesMayLackEarlierOnes`.
  `TestKeyThatBothDirectoriesLoseByARollbackIsNeverDenied` is expected to fail.
- **Cost:** a flag, a file, a command and two fields. A cluster that is installed without the flag answers 503 for foreign IDs until the operator runs that command, which the error names.
