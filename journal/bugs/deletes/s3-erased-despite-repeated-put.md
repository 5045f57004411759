# `erased` ignored the object that a repeated S3 write replaced

Status: fixed

**Found by** a model testing the public interfaces.

**How it showed.** After a repeated PutObject, a takedown and `erase --wait` exited with 0 while four nodes had the first object.

**Cause.** The garbage queue has the replaced IDs, but nothing linked them to their successor.

**Fix.** The table's leader compares the replaced row with the new one under the name's lock. If their contents are equal in size and checksum, it commits links in its directory before the write. That covers PUTs, copies, parts and completions. Under cluster version 4 only the gateway commits them, after the write.

**What failed.** At first the gateway read the key and linked before its write. That missed an attempt that bound in between, and [linked too much](s3-link-names-other-object.md). A condition on the row that was read would have made concurrent equal PUTs starve each other.

**Cost.** Such a write waits for one more local commit, and for a round trip between the sites. Other PUTs save the read. A restore lacks a link newer than its backup if the gateway stopped before it logged it.

**Tests.** `TestRepeatedPutIsLinkedToTheObjectThatItReplaces`, `TestConcurrentEqualPutsFormOneChainOfLinks`.
