# `recover --since` stored the content of deleted S3 keys again

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** after a restore, `admin recover --since 1h` also stored every object that the name table's garbage queue had deleted. Each became a native object that no application knew, and was readable without a token in the default tenant.
- **Cause:** the search of the delete history omits the objects of S3 keys. The search of the gateways' logs, which covers the time before that history, did not.
- **Fix:** the command omits them there too, which also covers gateways of earlier builds. The logs keep them for a restore.
- **Test:** `TestSelectionOmitsTheLoggedDeletesOfS3Objects`.
- **Cost:** none.
