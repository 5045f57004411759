# `put --manifest` and the S3 import kept objects of another type or expiry.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** after a trial with `--ttl`, a run without it reported every file as up to date, and all of them expired.
- **Cause:** only the bytes were compared.
- **Fix:** the type and the expiry are compared too. An ID does not record its TTL, so the remaining lifetime must be within a tenth of `--ttl`.
- **Test:** `TestPutReplacesAnObjectOfAnotherTypeOrExpiry`.
- **Cost:** a run that is resumed after more than a tenth of `--ttl` uploads everything again.
