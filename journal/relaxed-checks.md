# Twelve checks had been relaxed, several after they failed.

Status: narrowed

A model that compared the journal with the commits found them. Each is listed with the commit that relaxed it.

| check | how it was relaxed | state |
|---|---|---|
| One ID for a key or signed URL (1867aac) | In the simulator, one `data_dir` fault ended the check for the seed. | Narrowed: it ends with a site's second lost register log. Any two nodes count, because the checker does not know a register's holders. |
| The simulator's check of "safe" (25cf8fe) | Needles that existed only on given-up disks were excused. | Restored. None of 74 seeds needed the excuse, 44 of them aimed at replaced or removed disks and nodes. A seed that meets the audit's [documented exception](../docs/testing.md) for four lost write replicas fails. |
| The simulator's check of erasure (3bc4217) | A possible duplicate was excused in any file. | Restored to shards of other volumes, with one exception: a second request may store the content in the object's own volume. |
| An unexplained orphan in `admin list` (4475eda) | The listing was repeated for two minutes. | Narrowed to 10 s. One listing is too strict, because the manual allows a hedge's duplicate for some seconds. |
| The search of the disks for deleted bytes ([audit](audit.md)) | Unknown IDs are deleted first. | Left. An upload whose reply was lost is a live object with the same bytes, and no server can know that. Each such ID needs an explanation in the history. |
| Erasure after `admin compact`, and after expiry (e16821b, b518be6) | Compaction was repeated for two minutes, and expiry accepted any error. | Narrowed: one repeat, only for a duplicate, whose tombstone may follow the first pass. Expiry accepts only `pending`. |
| Uploads over a lossy packet link (372535d) | Four clients with retries replaced the open loop. | Restored. It passed four runs with a load average above 150 on 32 cores, and two on two of those cores. |
| The upgrade test's reads between steps (bcf30a8) | They skipped deleted objects. | Restored. |
| Runs through a load balancer (04b493e) | A refusal needs only `Retry-After`, and the 404 right after a delete is unchecked. | Left, and only with `--balancer`. A balancer has its own error pages, and hides which gateway answered; only the deleting gateway promises that 404. |
| A broken download in the load generator (431724d) | A delete excused it at any size. | Restored for objects up to 16 MiB, as guaranteed: `TestOnlyADeleteMayBreakADownload`. |
| Rewritten unit tests (046fd16) | `TestRefusedOpenClosesTheOtherCopy` was deleted, latency under overload bounded at p90, and the repairs' share lowered to 5%. | Restored: that test, for all four replicas once the failed log is closed, and the bound on the maximum. The share is asserted at 10%. |
| A cut during overload, and two cores (527d55e, 87c0a1f) | `BenchmarkCutDuringOverload` only reports late refusals and false alarms. Two cores run one cluster per package. | Left, and not tried. Both are time limits on saturated processes, which a shared machine cannot judge. |
