# An access key confirms a guess of its token

Status: open

- **Found by:** a model reviewing the journal. A presigned S3 URL shows its access key, which is the start of its token's SHA-256. Whoever has one can test guesses of a token from a file, without a request. Generated tokens and keys have 130 random bits, and are safe.
- **Cause:** the access key must follow from a token file's line alone.
- **Why no fix keeps existing credentials working:** a client computes a presigned URL from its configured pair, without contacting a gateway. So no change to the cluster alters what the URL reveals. It can only make a confirmed guess useless by refusing that token, which is the existing credential.
- **Tried:** an access key that does not depend on the token. In a URL from `aws s3 presign` with such a key, recomputing the signature confirmed the right passphrase and rejected a wrong one.
  Deriving the secret key with a secret of the cluster too would protect only clients that are configured anew, as `admin key create` does already.
- **Cost:** none.
- **Test:** `TestAccessKeyDoesNotConfirmAGuessOfItsToken` is expected to fail.
