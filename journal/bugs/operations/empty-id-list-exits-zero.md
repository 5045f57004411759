# An empty list of IDs looked like a completed takedown or erasure

Status: fixed

- **Found by** a model trying failures that other stores have reported. A failed export leaves a file of 0 bytes, and exit code 0 is the proof of erasure.
- **Fix:** every command that reads lists refuses one without IDs before it acts, also beside other lists.
- **Test:** `TestEmptyListOfIDsIsRefused`.
