# A hung secret file kept removed tokens valid

Status: fixed

**Found by** a model reading the gateway's code.

**Cause.** The reloader waited for each file without a limit.

**Fix.** A read that takes over 5 s counts as an I/O error. A model testing that fix saw such a gateway attract and refuse 78% of the uploads, even after the file was replaced. So it withdraws from uploads (`TestGatewayWithoutItsTokensIsNotReadyForUploads`), and opens the file anew, until 1,000 reads hang.

**Test.** A case of `TestRemovedTokenIsRevokedWhateverElseIsWrong`, which hung without the fix.

**Cost.** The tokens of a hung file get 503, and other changes take 10 s longer.
