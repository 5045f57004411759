# The refusals after rollbacks, rebuilds and restores

A model that did not write these fixes tested them on real processes, with 2 to 4 nodes per site. Each scenario ran once or twice, with at most 60 objects unless it names a load.

## Found

[A rebuilt site still serves deleted objects from a replaced site](../bugs/operations/rebuilt-survivor-imports-replaced-site.md), in 2 of 2 scripted runs, once checked after 75 s. The fix stops the import, and its test checked only that.
The runbooks of a site outage, substitution, rebuild, restore and reuse of disks did not mention exit code 3, and none copied `peer-standbys.json` to the running members.

## Scenarios

| scenario | result |
|---|---|
| three rolling restarts or upgrades under load, one from version 5 with a rollback | no failed request of about 17,000; the audit exits with 0 |
| SIGTERM to nodes one by one, by site, and all at once; SIGKILL to one site's | the audit exits with 0 |
| SIGKILL to every process | deletes resume after 2 s, S3 writes after 8 s; the audit exits with 3, and with 0 after `confirm-tails --all` |
| the same during a cut | `confirm-disks` restores reads. `confirm-tails` needs `--only-site`, or had not ended after 40 s. |
| all holders return from snapshots after the writer has reported its count | 20 objects answer 503; the audit exits with 1, also after `confirm-tails` |
| rebuild of a directory beside an unused standby | the audit passes after 1.4 s. If the standby is down, `status` names the remedy, and the audit passes 1.5 s after its entry is removed. |
| both directories rolled back, another restart, one dead node | live objects answer 503 until one `confirm-disks`, which `status` names; the deleted object is never served |
| a gateway cannot replace its `name-version` file | S3 writes get 503, reads and `/readyz` 200; writes resume within 2 s of the repair |

## Changed tests

- `TestAuditFailsAfterAllWriteReplicasHaveLostTheirTail` is back, on real processes with old disks, because its replacement rolled nothing back.
- `RunAudit` and the soak test confirm tails. That hides no loss: the audit passed in that state before, a known missing needle still fails it, and the history check reads every object.
  It would hide a needless exit code 3, so `RestartAllUnderLoad` now ends with a plain audit.
- The removed check of `TestGatewayThatJoinedAfterTheBackupReplaysItsDeletes` wrote into a stopped gateway's log, and so bypassed the new refusal. `TestOwnEntrySufficesOnlyOnceTheRegistrationIsLogged` covers that refusal.
- Seen to fail with their fix disabled: both tests in `unverified_tail_test.go`, both `TestConfirmationOf…`, `TestRestoredDirectoryReportsSkippedStoresWithItsKeysUntilTheyReturn`, `TestUnknownKeyIsNoEvidenceWhileAStoreIsSkipped` and `TestRestoreRefusesACanceledWriteWhoseDiscardHasReachedNoStore`.

## Outdated black-box scenarios

The first two pass with `confirm-tails --all`, and the second also needs `--purge-trash`. The next four need only that flag. These tests assert the same causes in one process, without the commands.

| scenario | test |
|---|---|
| a skipped store blocks the audit | `TestSkippedStoreIsAwaitedUntilItReportsOrIsRemoved` |
| an import restarts the trash | `TestImportDoesNotRestartTheTrash`, which checks the state, but neither the audit nor `/readyz` |
| a backup omits tombstones | `TestBackupHasTombstonesOfAVolumeWithoutARecord` |
| the delete of a large object needs its holders | `TestLargeObjectIsDeletedWithoutItsManifest` |
| a restore forgets an emptied volume's takedown | `TestTombstonesOfAnEmptiedVolumeReachARestoredDirectory` |
| an unreadable copy keeps deleted bytes | `TestUnreadableShardIsReportedAsDamaged` and `TestShardIsAdoptedOnAnotherDiskOrWithoutASalt`; neither checks the erasure after a rebuild |
| a forced drain is unforced before version 4 | None is needed, since version 3 no longer runs. `TestDrainTakesTheSpaceOfUploadsOnlyIfForced` covers the flag. |

## Leads

- No test has a real gateway give a restore its queued discards, or look up a restored row's successor: both tests supply that answer. By reading, the scenario is closed.
- The refusal of an unregistered gateway's delete and the 503 for an unknown key did not run on real processes. Two new gateways that stop together [can still hide a delete](../bugs/restore/restore-skipped-gateway-loses-links.md), which has no test.
- A load balancer keeps sending S3 writes to a gateway whose `name-version` file fails.
