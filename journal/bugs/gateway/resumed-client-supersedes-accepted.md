# A client that resumed from a snapshot of its memory could supersede an object that it had accepted

Status: fixed

**Found by** the model of [upload tokens](../../decisions/gateway/upload-tokens.md). It has not been staged with a VM.

**Cause.** A first attempt is in progress at the snapshot, and the client accepts its ID afterwards. The resumed client sees a broken connection and retries, which gave a second ID.
The delete of that one, for example as an orphan, discarded the first. The gateways see the same requests as after a lost response.

**First fix.** A retry superseded nothing unless its times and a measured `pause` ruled out a gap of 5 s. That left the live fork of a VM, and gave each client a timer to implement.

**Fix.** Nothing supersedes a first attempt. [The retry adopts its ID](../../decisions/gateway/first-attempt-claims.md), or both objects stay.

**Tests.** `TestFirstAttemptCallsNoRegisterAndEachRepeatGetsItsID`, `TestRetryAdoptsTheFirstAttemptOrKeepsBothObjects`, and the old rule as a seeded bug of `TestTokenModelCatchesWrongRules`.
