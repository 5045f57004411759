# A listing shows an S3 key whose takedown is pending

Status: open

**Found by** a model reviewing the journal.

**How it showed.** During a cut a takedown deletes a key's content but not its row. Reads answer `NoSuchKey`, while listings show the key until the operator repeats the takedown.

**Cause.** A listing reads only the table, which takes no write during a cut.

**Possible fix.** Have the table's member omit the rows whose first ID has a takedown mark in its directory, and have the leader delete those rows once the link is up, so that the bucket can be deleted.

**Test.** `takedown` of `TestS3API` has an assertion that is expected to fail.
