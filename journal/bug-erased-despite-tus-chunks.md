# `erasure-status` said `erased` while the chunks of a resumable upload, or the duplicate of a repeated one, were on disk.

Status: narrowed

- **Found by:** a model reproducing the known issues.
- **Symptom:** without any fault, the command exited with 0 after the compaction of the object's own volume.
- **Cause:** nothing led from an object to these copies, which other gateways may have written.
- **Fix:** the gateway commits a *copy link* in both directories before it answers, and the check treats each linked copy like an object. If the directories commit nothing for a second, the link waits in the gateway's memory, so a gateway that stops before they return still loses it.
- **Test:** `TestErasureCoversChunksDuplicatesAndParts`, `TestDisksAndCopyLinksSurviveARebuildUntilTheCopiesExpire`. `TestCopyLinkWaitsForTheDirectory` has the remaining case as an expected failure.
- **Cost:** a commit in both sites for such an upload. Under cluster version 3, a record for each chunk until its volume expires, and a permanent one for each duplicate.
