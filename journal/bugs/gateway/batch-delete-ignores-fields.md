# A batch delete with `"dry_run": true` deleted its objects.

Status: fixed

- **Found by** a model checking recorded requests.
- **Symptom:** unknown members, a repeated `ids` and null elements all gave 200.
- **Cause:** `json.Unmarshal` accepts them.
- **Fix:** the body is read by tokens, and anything but one list of strings gets 400.
- **Test:** `TestBatchDeleteRefusesAnyOtherBody`.
- **Cost:** none.
