# A gateway that stopped after a tus completion without a directory lost the links to its chunks

Status: fixed

**Found by** CI: `TestCopyLinkOutlastsADirectoryOutageAndTheLossOfItsGateway` expected 503 for such a completion, and got 204. Its erasure then depended on a queue in the gateway's memory.

**Cause.** [The marker](tus-completion-needs-directories.md) was empty. It prevented a false `erased`, but without the queue the object stayed `pending` for 21 days after a seal.

**Fix.** The marker's content is the links. The erasure check reads it, commits them, and only then discards it. It ignores members of the group that have another tenant, or whose checksum puts them there.

**Cost.** The first check after such a stop says `pending`. The marker has about 100 bytes for each chunk. If someone deletes the marker before its links are committed, the wait of 21 days applies.

**Test.** That test now requires the completion to succeed, kills the gateway during the outage, and requires the erasure. Also `TestCommitMarkedLinksReplacesTheQueueOfAStoppedGateway`.
