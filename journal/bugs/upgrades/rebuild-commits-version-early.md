# A directory that was rebuilt during an upgrade committed the new version before its nodes had registered

Status: fixed

**Found by** a model testing the operator's tools. The running nodes of the older build were then refused, every upload got 503, and no rollback was possible.

**Cause.** Only registered nodes could delay the commit, and a new directory has none.

**Fix.** A directory supports no newer version until a minute after its import, and until a node has registered. It still follows a version that the other site or the backup has committed.

**Test.** `TestRebuiltDirectoryCommitsNoVersionBeforeItsNodesRegister`.

**Cost.** Such an upgrade is committed a minute later.
