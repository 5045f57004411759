# Where does `recover --since` find the deletes?

## Problem

It read every gateway's delete log. A log could be unwritten, replaced, rolled back, unreachable or dated by a wrong clock. Each case had its own patch: forwarding, checkpoints at other gateways, a file
for reused names. Two cases still [omitted](../../bugs/deletes/recover-omits-rolled-back-log.md) [deletes](../../bugs/time/recover-omits-site-with-slow-clocks.md) with exit code 0. Among 8,200 gateways one is always down, so the command would never have succeeded.

## Decision

`DeleteNeedles` carries the token and the unsigned IDs. The record commits with the tombstones, and travels like them: in the outbox, the full scan and backups. Its key is its time and a digest, so imports merge in any order.

One number, the history's *start*, follows every delete that may lack a record. It rises at the commit of version 4 if a tombstone exists, for a delete from an older build, at a restore, when both directories were rolled back, and at a trim.
A search that depends on an earlier time also reads the gateways' logs, and fails. Nothing therefore has to prove a log complete.

A record has the site's time if that is within a minute of the elapsed time. Otherwise it has the interval between the two, and a search whose bound lies in that interval fails.

Copy links commit before the answer, or the request fails. That deletes their queue, its file and its forwarding. The last request of a tus upload now needs the directories, and waits for one more commit, that of its chunks' tombstones.

| option | result |
|---|---|
| needles only (12 bytes), with IDs from the headers | Half the size, but a dry run would read every object's header. Not built. |
| marking repeats at the commit | One read of a volume's tombstones for each delete, on the leader. The search pays that instead. Not built. |
| importing the logs at the upgrade | Needs every gateway, and still cannot prove a log complete. Not built. |
| trimming after `trash_retention` | The bytes can stay for 30 days, and `recover` has always found them. |
| deleting the replay by a gateway that a restore skipped | The first plan. The history is lost with both directories, so it replaces nothing there: `recover` would accept the original of a taken-down object, and a delete that no store had saved would be undone. The replay stays. |

Two protections were given up. Both matter only if both directories are lost before any store has saved a tombstone. A restore no longer warns of a rolled-back log, and a delete succeeds although no log has its line.

## Size

A delete takes 23 bytes, or 27 with an expiry, and a record about 45 more. The default 4 GiB last for 37 hours at 1,000 deletes/s, and for one hour at 50,000 (calculated from `BenchmarkDeleteHistory`).
72 hours of 50,000 would take 300 GB, which one Raft group cannot hold. A rebuild copies the history before it serves: 8,192 round trips for 4 GiB.

Three alternating runs of that benchmark, without and with the history, on an overloaded machine: a command of 5 deletes took 0.16, 0.19 and 0.58 ms against 0.40, 0.34 and 1.39.
One of 250 in distinct volumes took 8.4, 18.9 and 9.8 ms against 8.9, 19.4 and 17.9. 50,000 deletes/s were not run.

## Check

`TestSimulatedRecoveryIsRightOrFails` runs the real command, search and state machines of both sites on random deletes and faults. Exit code 0 must agree with the acknowledged deletes.
Raft, the network and the gateways' logs are modelled. `-recover-binary` runs another build's command against the same model. Each seed has ten commands.

| faults | 0bd3ce0 | now, 300 seeds |
|---|---|---|
| none | 30 seeds right; all commands succeed | right; all succeed |
| rollbacks of gateways | **2 of 30 seeds wrong**; 14% succeed | right; all succeed |
| a site's clocks wrong by 3 hours | **9 of 10 seeds wrong**, with each log dated by the wrong clock; a real gateway corrected that unless it started meanwhile | right; 33% succeed |
| rebuilds | not run | right; all succeed |
| outages, trims, restores, an upgrade, a mix | not run | right; 39, 81, 43, 28 and 39% succeed |

It found one bug in the first design, in 3 of 200 seeds of the mix. A delete during an unconfirmed gap has an early tombstone, so its repeat was skipped as "deleted earlier", and the command succeeded.
The model has no rollback of both directories, and no slow clocks during a gap, which [cannot be detected](../../../docs/use/guarantees.md#wrong-clocks).
A model testing real processes found a bug there: only one site noticed its rollback, the stores returned the tombstones, and the command omitted those deletes with exit code 0.
A tombstone that only a store had now moves the start (`TestTombstoneThatOnlyAStoreHadMakesBothHistoriesIncomplete`).

## Three leads

- **A dropped link hides a hedged duplicate.** True, by reading. The queue dropped a link when it was full, and the upload got 201 after a second even if no disk had the link. The queue is gone. Under version 3 the duplicate's tombstone now precedes the 201.
- **`backup --from-disk` succeeds without a damaged log tail.** True, in two ways.
  A read of a corrupt table passed for a command that no member can apply. That now fails, and any other omitted commands are reported.
  And Pebble takes damage in the last 32 KiB block of its write-ahead log for a torn write. On a killed member of 0bd3ce0, a bit flipped 28 KB before the end gave exit code 0 with fewer tombstones; at 40 KB and beyond, the command failed.
  The command now [checks where the replay ended](../../bugs/restore/backup-ignores-corrupt-log-tail.md).
- **`recover` refused with "it was taken down" after a plain delete.** Most likely the checker's error; the run's record was not available. Only a takedown writes that mark, for an object and its linked copies.
  The recorder recovers objects, may take the new ones down, and recovers the originals again. Its checker looks only for a takedown of the same ID. `TestDeletesTakedownsAndLinksOfVersion3CountAfterTheUpgrade` has that sequence.
