# A tus upload of several requests completes only while both directories have a majority

Status: open

**Found by** a model comparing the promises of two releases. The last `PATCH` gets 503, and the client resumes once the directories answer.

**Cause.** The completion links its chunks to the object in both directories before it returns the ID. Without the links, `erasure-status` could say `erased` while a chunk has the bytes.

**Fix.** None; no fix was built. The links could follow the response if the check of an erasure stayed `pending` until they are committed, also after the gateway's crash.

**Cost.** None.

**Test.** `TestTusUploadOfTwoRequestsCompletesWithoutADirectory`, expected to fail.
