# A hung secret file kept removed tokens valid

Status: fixed

**Found by** a model reading the gateway's code.

**Cause.** The reloader waited for each file without a limit.

**Fix.** A read that takes over 5 s counts as an I/O error.

**Test.** A case of `TestRemovedTokenIsRevokedWhateverElseIsWrong`, which hung without the fix.

**Cost.** The tokens of a hung file get 503 until its read returns, and other changes take 10 s longer.
