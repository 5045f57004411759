# After a directory's rollback, the proof for a duplicate's delete could miss a repeat

Status: fixed

- **Found by** a model reviewing [the proof across epochs](../uploads/restart-keeps-duplicates-of-site.md), whose author had named the gap. It was staged among holders in one process, not on real processes.
- **Cause:** a register has other holders for an epoch, and a repeat gets the ID from them. The directory is rolled back, and begins a new epoch before any node offers the erased layout. No layout of the first holders shows the change, so the object would be deleted.
- **Fix:** a value reaches other holders only if an earlier one enters their epoch. A holder that never gets the layout of such an epoch proves nothing before the next one, and no layout extends its proof backwards. The gateway also requires the holders of its proposal, which may be in the erased epoch.
- **Tests:** `TestHistoryIsIncompleteAfterARollbackErasesAnEpoch`, `TestHistoryStaysIncompleteAfterARollbackErasesARejoin`.
- **Cost:** a duplicate stays, with an alert, if a holder has skipped the layout of an epoch in which it got a request.
