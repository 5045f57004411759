# A repeat of a failed keyed upload can get 201 with an ID that has expired.

Status: open

**Found by** a model reading the code of uploads.

**How it showed.** In a gateway's test, an upload gets 503 after its key is recorded, and a restart prevents the revocation. A repeat after the `ttl` gets 201 with the first ID, and an `expires` in the past.
On real processes only the repeat of an acknowledged upload was run, with the same answer.

**Cause.** The register does not say whether the first upload was acknowledged, and the repeat of an acknowledged one must get the first ID.

**Tried.** Answering 400 `invalid_ttl` once the first object has expired broke that promise, failed `TestSimulatedClusterKeepsItsPromises`, and was undone.
A new object for the key would break it too, and bring back content that a client had deleted. A fix needs a record of the acknowledgement.

**Test.** `TestRepeatOfAFailedUploadGetsNoExpiredID`, expected to fail.
