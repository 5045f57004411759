# `delete` silently skipped a row whose first cell was `#`.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** exit code 0, with two listed objects live.
- **Cause:** the check for `# ID` also skipped separators.
- **Fix:** only `#` and spaces may precede a commented ID. A row with a leading `#` and a damaged ID is an error too.
- **Test:** `TestDeleteRefusesARowWhoseFirstCellIsAHashSign`.
- **Cost:** none.
