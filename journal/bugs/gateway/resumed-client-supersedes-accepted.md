# A client that resumes from a snapshot of its memory can supersede an object that it has accepted

Status: narrowed

**Found by** the model of [upload tokens](../../decisions/gateway/upload-tokens.md). It has not been staged with a VM.

**Cause.** A first attempt is in progress at the snapshot, and the client accepts its ID afterwards. The resumed client sees a broken connection and retries, which gives a second ID.
The delete of that one, for example as an orphan, discards the first. With a register, both runs would have one ID. The gateways see the same requests as after a lost response.

**Fix.** Both objects stay, and keep each other's erasure `pending`, unless the retry rules out a gap of 5 s. A monotonic clock that omits the gap makes the retry late. For one that counts it, the retry states its longest pause.
At first a client had to notice the pause and omit `retry`, so one that overlooked this rule could lose an object for an hour. Now an absent `pause` counts as all the time since the first attempt.

**What remains.** A resumption within 5 s of the snapshot, as from a live fork of a VM. The first object then goes to the trash with the second, and `admin recover` restores it under a new ID.

| option | why not |
|---|---|
| keep every first attempt | Each lost response, and each hedge that is too late, would leave an object that outlives its delete. |
| the client confirms the ID that it accepts | The resumed client confirms the second, and its application may still drop that. |
| a retry asks the named process, and proposes the first ID to the register | Not built. It would leave only the case in which that process is also unreachable, for one more call in each retry. |

Tokens stay the default in spite of this. After a crash of the named gateway, no rule can both discard the first attempt with its successor and tell this case from a lost response. Keeping those duplicates would
leak an object at most crashes, whereas this loss needs a fork of the client and the delete of an ID that its application did not keep. A caller's own key has no such case.

**Tests.** `TestRetrySupersedesOnlyIfItRulesOutAPause`, `TestFirstAttemptWithATokenFollowsOnlyATimelyRetry`. `TestRetryOfAClientThatResumesAtOnceSupersedesNothing` is expected to fail.
