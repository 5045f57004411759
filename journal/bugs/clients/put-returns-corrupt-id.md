# `put` printed an ID that had changed in transit.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** after one flipped bit in the reply, the printed ID answered 404.
- **Cause:** the client checked only the ID's size and checksum.
- **Fix:** `Put` compares the ID with `Location`, and `PutResumable` with a further `HEAD`. A difference is retried.
- **Test:** `TestIDThatChangedInTransitIsNotReturned`.
- **Cost:** one more request for each resumable upload.
