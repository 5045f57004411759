# The duplicate of a hedged upload stayed live if its gateway was lost right after the 201.

Status: narrowed

- **Found by:** a model reproducing the known issues.
- **Symptom:** the bytes outlasted the delete, and `erasure-status` said `erased`.
- **Cause:** the upload waited only for the sync of the gateway's orphan file.
- **Fix:** it waits up to a second for the commit of the tombstone. Uploads must go on without a directory, so the orphan file remains the only record if the directories commit nothing in that time. A gateway that is lost before they return still leaves the duplicate.
- **Test:** `TestDurableDiscardCommitsTheTombstoneAlthoughTheFileIsSynced`. `TestDiscardOutlastsAnOutageAndTheLossOfTheGateway` is an expected failure.
- **Cost:** a hedged upload takes one more round trip over the link, and a commit in each site.
