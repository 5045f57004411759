# A token stayed valid after a directory replaced its file.

Status: fixed

- **Found by** a model testing the gateway.
- **Symptom:** the token still uploaded 20 s later. An ordinary removal could take 5.2 s.
- **Cause:** the reloader kept a file's content after any error but `ENOENT` and `EACCES`, and slept 5.2 s.
- **Fix:** only `EMFILE`, `ENFILE` and `ENOMEM` keep the content, for all secret files. They are read every 4 s.
- **Test:** `TestRemovedTokenIsRevokedWhateverElseIsWrong`.
- **Cost:** a node refuses tokens [with 503](token-io-error-answers-401.md) while their file gives I/O errors.
