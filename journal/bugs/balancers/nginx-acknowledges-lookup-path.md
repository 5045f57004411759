# nginx acknowledged writes to its internal path, and stored nothing

Status: fixed

- **Found by:** a model testing outside S3 clients.
- **Symptom:** the bucket `haystore-lookup` and the key `../haystore-lookup` got 204 for every method.
- **Cause:** nginx answers an outside request for an `internal` location with 404, which that location's `error_page` turned into 204.
- **Fix:** the location's name has no leading slash, so only the subrequest can match it.
- **Rejected:** 204 only for a subrequest. Reads of that bucket would still not have reached a gateway.
- **Cost:** none.
- **Test:** `TestBalancersAnswerLikeAGateway`.
