# A copy that took over 30 s never succeeded through nginx

Status: fixed

**Found by** models reviewing the S3 API and testing on a slow link.

**Cause.** The gateway was silent until the end of the copy.

**Fix.** After 10 s it sends 200 and white space, as S3 does, and then the result or an `Error`.

**Considered.** Longer timeouts in the balancers would not help against the SDKs' own.

**Cost.** The failure of a long copy has the status 200, which S3's clients expect. Its connection is closed.

**Test.** `TestOnlyALongRequestIsAnsweredEarly`.
