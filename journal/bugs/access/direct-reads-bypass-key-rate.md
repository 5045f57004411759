# Direct reads evade a key's rate and priority

Status: fixed

- **Found by:** a model testing the clients. 450 reads with a key of 10 requests a second took 0.3 s.
- **Cause:** the Go client sends its token to a holder only if a redirect asks for it, and that asked only for private objects.
- **Fix:** a redirect also asks if the token has a rate or the batch priority.
- **Test:** `TestRedirectAsksForATokenThatHasALimit`.
