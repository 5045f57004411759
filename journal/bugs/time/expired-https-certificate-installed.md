# An expired HTTPS certificate replaced a valid one.

Status: fixed

- **Found by** a model testing the gateway.
- **Symptom:** the gateway presented it within seconds.
- **Cause:** the reload checked only that the key matches.
- **Fix:** a certificate outside its validity period does not replace one within it.
- **Test:** `TestCertificateOutsideItsPeriodDoesNotReplaceAValidOne`.
- **Cost:** none.
