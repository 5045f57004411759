# A valid token got 401 while the node's token file gave I/O errors

Status: fixed

**Found by** `TestRandomFaults`, with a random seed.

**Cause.** [Revoking the tokens of an unreadable file](token-file-becomes-directory.md) made them unknown, and clients do not retry a 401.

**Fix.** While a secret file gives I/O errors, an unknown token or signature gets 503.

**Test.** `TestTokenGetsARetryableErrorDuringIOErrors`.

**Cost.** A wrong token also gets 503 at that node.
