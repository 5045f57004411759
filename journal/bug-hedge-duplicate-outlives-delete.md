# The duplicate of a hedged upload stayed live if its gateway was lost right after the 201.

Status: narrowed

- **Found by:** a model reproducing the known issues.
- **Symptom:** the bytes outlasted the delete, and `erasure-status` said `erased`.
- **Cause:** the upload waited only for the sync of the gateway's orphan file.
- **Fix:** it waits up to a second for the commit of the tombstone. Uploads must go on without a directory, so if the directories commit nothing in that time, the gateway syncs its orphan file, and passes a [copy link](bug-erased-despite-tus-chunks.md) to a gateway of the other site. If it is lost before they return, the duplicate still stays, but `erasure-status` names it. Letting the other gateway delete it was rejected: that would bypass [the check for a rolled-back writer](bug-memory-rollback-seals-short.md), and could delete an acknowledged object.
- **Test:** `TestDurableDiscardCommitsTheTombstoneAlthoughTheFileIsSynced`. `TestDuplicateWithoutACommittedTombstoneIsLinkedToItsObject` covers the link. `TestDiscardOutlastsAnOutageAndTheLossOfTheGateway` is an expected failure.
- **Cost:** a hedged upload takes one more round trip over the link, and a commit in each site. During an outage it leaves a permanent link.
