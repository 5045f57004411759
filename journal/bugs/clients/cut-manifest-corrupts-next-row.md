# A manifest that was cut behind a quote became unreadable.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** the next `put` exited with 0, and `get` rejected the file.
- **Cause:** an unterminated last row was kept if it parsed, even as a blank row or a header.
- **Fix:** it is kept only if it is an entry.
- **Test:** `TestPutRepairsAManifestThatIsCutAnywhereInARow`.
- **Cost:** none.
