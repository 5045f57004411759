# With few attempts, a deleted object gave `ErrUnavailable`.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** it did with `MaxAttempts` of 1 or 2.
- **Cause:** a location hint's 404 used up an attempt.
- **Fix:** it uses up none, and a configured gateway is asked next.
- **Test:** `TestFailedHintIsFollowedByTheNearestSite`.
- **Cost:** none.
