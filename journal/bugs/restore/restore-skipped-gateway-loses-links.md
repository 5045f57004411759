# A gateway that a restore did not read never returned its copy links, takedowns and deletes.

Status: fixed

- **Found by:** a model testing the operator's tools; the gateway that joined after the backup, by one reading the code.
- **Symptom:** the gateway returned with its `data_dir`. `erasure-status` said `erased` while four files had a tus chunk or a recovered object's original, and a takedown did not bar that original's recovery. The latter also showed on real processes with an unskipped gateway that had no store and was newer than the backup.
- **Cause:** only the restore read the logs, from the gateways that answered it. A first fix made skipped stores replay their links, but nothing waited for that, and it missed gateways without disks.
- **Fix:** the restore records which gateways it read, and which it skipped or found only in others' volume maps. Each unread one replays its logs since the backup. Until it reports that, or is given up, erasures and takedowns of older objects are `pending`, and their recovery is refused.
- **What that missed:** a gateway that is in no backup, map or [logged registration](restore-misses-gateway-without-a-map.md) replays too, but nothing waits for it. That needs a gateway that joins, logs a delete or takedown that no other gateway and no holder gets, and stops with both directories before its registration is logged.
  The backup and every reachable disk then equal those of a cluster that it never joined, so a restore cannot wait for it.
- **Second fix:** from cluster version 6, a gateway acknowledges a delete only if another gateway has logged it, or the leader has reported that the other site has logged this process's registration. It waits up to 5 s for either, and then answers 503.
- **Rejected, from reading only:** refusing every delete until the registration is logged. That fails the deletes of each restarted gateway for a second or two, and for as long as the other site has no gateway.
- **Not covered:** a takedown succeeds without any log, because it must work in a failing site, and the runbook of a restore repeats it. The gateway that has the second entry may itself be that new, and stop too.
- **Test:** `TestTakedownBarsAnOriginalThatOnlyASkippedGatewayKnows`, `TestSkippedGatewayReplaysItsCopyLinks`, `TestGatewayThatJoinedAfterTheBackupReplaysItsDeletes`, `TestOwnEntrySufficesOnlyOnceTheRegistrationIsLogged`, `TestGatewayLearnsThatTheOtherSiteHasLoggedItsRegistration`.
  The third one writes its entry into a stopped gateway's log, so it no longer expects a restore to wait for it: no such delete is acknowledged.
- **Cost:** that wait, message fields, and a file in `data_dir`. The records use the type of skipped stores, because members of version 3 refuse new ones; a leader without this fix takes an awaited gateway for a skipped store.
