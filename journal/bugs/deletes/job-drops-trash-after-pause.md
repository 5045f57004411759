# Jobs dropped trash whose holders were silent, and the removal then erased it.

Status: fixed

**Found by** a model testing the storage core, and one reproducing the known issues.

**How it showed.** A pause of both holders during a drain left their site without five deleted objects. An absence beyond `repair_grace` in each site in turn made `admin recover` fail.

**Cause.** A job took a timeout for "erased in this site", and the proof of a removal ignored trash.

**Fix.** A rewrite fails unless some index of its site has answered for the needle. A repair goes on, and a returning shard is kept while it holds trash that the others lack. `admin compact` records that
it erased the trash on purpose.

**Tests.** `TestRewriteFailsWhileTheHoldersOfItsTrashAreSilent`, `TestSurplusShardIsKeptForTrashThatNoAdministratorHasErased`.

**Cost.** Such a shard takes its space, and delays a drain, until the retention ends. Two fields in cluster version 3.
