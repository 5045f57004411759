# A takedown during a multipart upload omitted its last parts

Status: fixed

**Found by** a model testing the fixes of cluster version 5.

**How it showed.** The takedown and `erase --wait` of its IDs exited with 0. About one acknowledged part per connection of the client was still on the disks.

**Cause.** The gateway listed the parts, and aborted the upload at least a round trip later.

**Fix.** It also takes down and prints the parts that the abort's receipt names. If that receipt is lost, the key's [upload group](../deletes/erased-despite-interrupted-multipart-upload.md) keeps the erasure of its object `pending`.
The listing now omits longer keys, whose uploads had made a key with exactly 1,000 need a second run.

**Rejected.** Taking down the whole upload group: its 32-bit key can collide with a group that has live objects.

**Cost.** One more round trip between the sites if there are such parts.

**Test.** `takedown-uploads` of `TestS3API`, `TestRemovalOfAnUploadReturnsEachPartOnce`, `TestTakedownAbortsManyOpenUploads`.
