# A gateway that a restore did not read never returned its copy links, takedowns and deletes.

Status: narrowed

- **Found by:** a model testing the operator's tools; the gateway that joined after the backup, by one reading the code.
- **Symptom:** the gateway returned with its `data_dir`. `erasure-status` said `erased` while four files had a tus chunk or a recovered object's original, and a takedown did not bar that original's recovery. The latter also showed on real processes with an unskipped gateway that had no store and was newer than the backup.
- **Cause:** only the restore read the logs, from the gateways that answered it. A first fix made skipped stores replay their links, but nothing waited for that, and it missed gateways without disks.
- **Fix:** the restore records which gateways it read, and which it skipped or found only in others' volume maps. Each unread one replays its logs since the backup. Until it reports that, or is given up, erasures and takedowns of older objects are `pending`, and their recovery is refused.
- **Undecidable:** a gateway in no backup or map replays too, but nothing waits for it. Take two executions from one backup. In the first, a gateway joins, deletes an object whose holders are down, and stops with both directories, before any surviving gateway has learned of it. In the second it never joins. The backup and every reachable disk are equal, so a restore that waits in the first never ends in the second. The case is in the [failure model](../../../docs/use/guarantees.md#loss-of-both-directories).
- **Test:** `TestTakedownBarsAnOriginalThatOnlyASkippedGatewayKnows`, `TestSkippedGatewayReplaysItsCopyLinks`, `TestGatewayThatJoinedAfterTheBackupReplaysItsDeletes`, which asserts the answers before and after that gateway returns.
- **Cost:** that wait, message fields, and a file in `data_dir`. The records use the type of skipped stores, because members of version 3 refuse new ones; a leader without this fix takes an awaited gateway for a skipped store.
