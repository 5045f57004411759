# A repeated tus termination left the chunks live

Status: fixed

- **Found by** a model testing the storage core. The `DELETE` got 503 and its repeat 404.
- **Cause:** only a confirmed termination deleted the chunks.
- **Fix:** every request that finds the upload terminated deletes them.
- **Tests:** `TestRepeatOfATerminationWithAnUnknownOutcomeDeletesTheChunks`.
- **Cost:** none.
