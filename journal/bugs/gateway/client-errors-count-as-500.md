# 409, 415, 422 and redirects were counted as 500.

Status: fixed

- **Found by** a model testing the public interfaces.
- **Symptom:** routine tus conflicts appeared as server errors in metrics and `status`.
- **Cause:** the list of counted statuses lacked them.
- **Fix:** the list is complete.
- **Test:** `TestEveryDocumentedStatusHasItsOwnCounter` compares it with the manual.
- **Cost:** none.
