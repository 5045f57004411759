# The S3 import confused the keys of different prefixes.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** four keys gave two paths in the manifest, and equal files shared an ID.
- **Cause:** rows lacked the prefix.
- **Fix:** they have the bucket and the whole key.
- **Test:** `TestS3ImportKeepsPrefixesApartAndGuessesNoType`.
- **Cost:** a manifest of the earlier script cannot be continued.
