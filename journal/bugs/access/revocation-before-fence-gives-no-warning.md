# A revocation succeeds while a replaced site is unfenced

Status: fixed

- **Found by:** a model testing the operator's tools. After a substitution without a fence, `key revoke` and `tenant set --private` exited with 0, and the old site went on serving.
- **Cause:** the command took the answers of both current sites for a confirmation.
- **Fix:** an answer has `fence_pending`, and the commands then exit with 1.
- **Test:** `TestRevocationSucceedsOnlyOnceBothSitesHaveIt`.
