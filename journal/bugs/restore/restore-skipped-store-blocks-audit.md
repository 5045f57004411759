# A dead store that a restore had skipped could not be removed, and the audit waited for it without end.

Status: fixed

- **Found by** a model testing the backup, restore and upgrade tools.
- **Symptom:** `admin audit --wait` reported "it may have more needles", and `remove-node` said that the site has no such node.
- **Cause:** A write replica counts as given up only if the directory knows its node.
- **Fix:** `remove-node` accepts the name of a skipped store, and records it as removed. `haystore status` names those stores.
- **Test:** `TestSkippedStoreIsAwaitedUntilItReportsOrIsRemoved`.
- **Cost:** None.
