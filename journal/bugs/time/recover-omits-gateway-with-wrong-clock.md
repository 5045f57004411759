# A gateway's wrong clock hid its deletes from `recover --since`.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** with one clock 10 minutes ahead or 3 hours behind, the command omitted 10 of 20 deletes, undid a user's delete, and exited with 0.
- **Cause:** entries had the gateway's time, and the searches ended at the command's.
- **Fix:** entries and files take the site's time if the gateway's is over 5 s from it. Only `--before` ends a search.
- **Test:** `TestRecoverySelectsTheDeletesOfGatewaysWithWrongClocks`, `TestRecoverySearchesBeyondTheTimeOfTheCommand`.
- **Cost:** none.
