# An access key confirms a guess of its token

Status: open

- **Found by:** a model reviewing the journal. A presigned S3 URL shows its access key, which is the start of its token's SHA-256. Whoever has one can test guesses of a token from a file, without a request. Generated tokens and keys have 130 random bits, and are safe.
- **Cause:** the access key must follow from a token file's line alone.
- **Possible fix:** derive it with a secret of the cluster. That changes every configured S3 client, and gains little: the signature in the same URL confirms a guess too. That holds for every derivation, since a SigV4 signature follows from the secret key and the URL alone. Only refusing tokens that are not generated would end both, and would stop the gateways of every cluster that has its own.
- **Test:** `TestAccessKeyDoesNotConfirmAGuessOfItsToken` is expected to fail.
