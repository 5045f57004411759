# An upload was acknowledged with an ID that had expired

Status: fixed

**Found by** models testing uploads, in three ways: a keyed repeat after its first gateway's crash, a repeat just before a link healed, and a tus completion that a directory outage delayed beyond its `ttl`.

**Cause.** A repeat returned the register's ID whether or not it had expired. It asked the first gateway only about the value of its early prepare, which a delayed accept could follow. A tus upload never revoked an object that its gateway had not withdrawn.

**Fix.** A repeat judges the value that its update sees. It stores a new object if the first gateway confirms that it returned no ID. A tus upload does so if the ID is still revocable and its state lacks it. Any other expired ID gives 410 `object_expired`.

**Considered.** An earlier fix kept the 201, because a lost response and a failed upload leave the same register. That rules out a new object for every late repeat, which would let a signed path take two, but not an error.

**Cost.** The repeat of an acknowledged upload after its expiry gets 410 instead of the first ID. The history checker accepts that only once the group's first attempt is a `ttl` old.

**Test.** `TestRepeatOfAFailedUploadGetsNoExpiredID`, `TestLateRepeatOfAnAcknowledgedUploadIsRefused`, `TestLateRepeatIsRefusedIfTheFirstGatewayHasStopped`, `TestRepeatRevokesAnExpiredObjectThatItsPrepareMissed`, `TestTusUploadNeverReportsAnExpiredObject`.

The finder's script for tus expects a 503 while a directory is paused, which [no longer comes](../uploads/tus-completion-needs-directories.md).
With a TTL of 4 s instead of 8, the object expires during that completion, and the last `PATCH` got 410 in three of three runs.
