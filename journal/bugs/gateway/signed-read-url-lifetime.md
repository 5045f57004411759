# A read URL that was signed for ten years was served.

Status: fixed

- **Found by** a model testing the clients.
- **Symptom:** `haystore sign --ttl 87600h --secret-file` printed a working URL.
- **Cause:** only the gateway's own signing checked the limit of 7 days.
- **Fix:** `SignReadURL` refuses such an expiry, and a gateway answers 403 if it is more than 7 days and an hour ahead.
- **Test:** `TestSignReadURLBoundsTheLifetime`, `TestReadURLBeyondTheMaximumLifetimeIsRefused`.
- **Cost:** URLs that were signed for longer work only in their last 7 days.
