# `get ID -d . --overwrite` refused to replace a damaged download.

Status: fixed

- **Found by:** a model testing the fixes of the clients.
- **Symptom:** the argument was "both an object ID and a file".
- **Cause:** only an intact copy was told apart from a list.
- **Fix:** `--overwrite` also accepts a file that is named exactly like the ID, and is empty or has the object's size.
- **Test:** `TestOverwriteReplacesADamagedDownload`.
- **Cost:** none.
