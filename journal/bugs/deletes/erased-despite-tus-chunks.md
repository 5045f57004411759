# `erasure-status` said `erased` while the chunks of a resumable upload, or the duplicate of a repeated one, were on disk.

Status: fixed

- **Found by:** a model reproducing the known issues.
- **Symptom:** without any fault, the command exited with 0 after the compaction of the object's own volume.
- **Cause:** nothing led from an object to these copies, which other gateways may have written.
- **Fix:** the gateway commits a *copy link* in both directories before it answers, and the check treats each linked copy like an object. If the directories commit nothing for a second, the gateway syncs the link to a file, and so does a gateway of the other site. Both commit it later, and until then the object's writer keeps the erasure `pending`. The upload waits a second for these two, and succeeds even if both fail.
- **Test:** `TestErasureCoversChunksDuplicatesAndParts`, `TestDisksAndCopyLinksSurviveARebuildUntilTheCopiesExpire`, `TestCopyLinkWaitsForTheDirectory`, `TestCopyLinkOutlastsADirectoryOutageAndTheLossOfItsGateway`.
- **Cost:** a commit in both sites for such an upload. Under cluster version 3, a record for each chunk until its volume expires, and a permanent one for each duplicate. The call `QueueCopyLinks`.
