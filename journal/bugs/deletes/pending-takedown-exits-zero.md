# A takedown exited with 0 while one site still served the object.

Status: fixed

- **Found by:** a model checking the known issues.
- **Symptom:** with the link cut, the row said `pending`.
- **Cause:** `pending` counted as success.
- **Fix:** only `deleted` does. A site that neither the command nor the other site reaches cannot learn of the takedown.
- **Test:** `TestTakedownSucceedsOnlyOnceBothSitesHaveIt`.
- **Cost:** none.
