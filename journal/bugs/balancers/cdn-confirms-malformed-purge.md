# The nginx cache answered a malformed purge with the status of success.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** a purge without `/v1/objects`, with a trailing slash or in upper case got 404, and the object stayed cached.
- **Cause:** the purge port took any text for an ID, and nginx answers an unknown path with 404 too.
- **Fix:** a path without a well-formed ID gets 400.
- **Test:** `TestCDNAnswersUnusualRequests`.
- **Cost:** none.
