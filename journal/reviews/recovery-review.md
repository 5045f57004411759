# A review of the recovery code

A model that wrote none of the code read it at `63cfe7b`, and tried to lose acknowledged data, to get a wrong answer or a false "safe",
and to leave recovery stuck. It read sealing, the planner, the scheduler, the audit, the collector of parts, the stores' mount, fence,
removal and jobs, rollback detection, the restore and the version gate. Each suspicion was then staged.

## What broke

All but the fifth were reproduced on real processes, and that one in a package test. Each now has a test.

| | sequence | result | cause | fix |
|---|---|---|---|---|
| 1 | All nodes crash. Three write replicas lose a manifest, and the fourth node starts with an empty disk. Its own disk returns later. | An acknowledged clip is destroyed, and answers 404. | The collector trusted a provisional length once the last write replica was given up. A length can rise again, but a tombstone stays. | It waits half an erase deadline for that disk. A part's tombstone alone gives 503. |
| 2 | Three replicas are truncated while their nodes are stopped. The fourth node is down. | The audit counts the three, and `remove-node` gives up the last copy. | A shard counted until its repair in place had timed out. | A store confirms no shard with known damage. |
| 3 | A volume of `973e8bc` has a replica beyond its length, as after a writer's crash. Upgrade, delete, compact. | The old replicas and the deleted object stay for good. | Only a changed report raised the length. | Any revision raises it. |
| 4 | A stripe omits an unacknowledged needle, and is compacted. | Its parity stays for good, with no alarm. | Parity counted as holding its whole range. | Omitted needles are excluded. |
| 5 | A job that may omit needles reads a full volume first. | The leader would end it after 10 minutes, every time. | That pass reported no progress. | It does. |
| 6 | `accept-loss`; a disk returns and all is restored; all copies are lost again. | The audit passes. | An acceptance never ended. | Restored needles leave the accepted set. |
| 7 | The stripe of 4. | The collector never finishes that writer's volumes. | It took each fragment for holding every lower sequence number. | It uses the planner's rule. |
| 8 | A restore, with a volume newer than the backup whose only shard is damaged. | The volume is left out and never repaired, and the audit passes. | The survey ignored damaged shards. | Their salt suffices. |

The model of one volume could find few of these: they lie in the collector, the real store, the migration, the scheduler's timeout and the restore.

## What held

26 staged rounds on five clusters found nothing. Each round kept one replica or four fragments of an open, sealed, compacted or
striped volume, and gave every other file a random fault or none: deleted, truncated, zeroed, flipped, or without superblock or index. One kept disk
was present, down, or replaced by an empty one and returned later. Meanwhile the link was cut, a directory was restarted or rebuilt, or the other
site was rolled back or destroyed. Two clusters began on `973e8bc`, and one had flash disks. After a passing audit each site had to serve everything
with the link cut, and a compaction had to erase the deleted objects. A last replica on a read-only file system was served and repaired too.

**Wrong guesses.** A hedged upload's losing needle does not cause 3, because it has a tombstone. One file under two disk IDs cannot
witness its own removal, because each inspection cancels the permit.

Raft's branch and takeover rules and the parser of ID lists were only read. Clones and unreadable sectors were not staged.

## What remains

- If all four write replicas answer from old disks, or a given-up disk returns after the wait, the collector can still delete the parts of an
  acknowledged object. It then answers 503.
- While it waits for a given-up disk, the collector leaves that writer's abandoned parts alone, so they can outlast `erase_deadline`.
- An exact length can include an unacknowledged needle. If its holders are then lost, the alarm needs `accept-loss`.
- A fragment that returns after the rest of the stripe of 4 is gone stays, with an alarm, until `accept-loss`. Assuming that its stripe omitted
  the dismissed needles was tried and reverted, because that is no proof.
- After `accept-loss`, needles that return in one site raise no alarm in the other until the first site has repaired them.
- From reading only: a site that is rebuilt under new node names never gives up its old write replicas, so a provisional volume stays
  unconfirmed until `accept-loss`.

## Changed fault tests

The changes since `973e8bc` to the process tests and to the tests of consensus, the detector, the directory, the store, volumes and RPC were
read line by line. The rewritten tests of the writer and of replication were compared mostly by name. Those of the read path, the disk queue and load
shedding were not compared. The next section covers them.

| test | finding | action |
|---|---|---|
| `awaitReplicas`, `TestDeadMachineAfterRestartOfEveryProcess` | no longer required the audit to count the repaired shards | restored |
| `TestOverloadReadmitsNoSilentNode` | had lost its traffic | runs with and without |
| `TestStalledHandshakesDoNotBlockOthers` | deleted without a replacement | restored |
| `TestRefusedOpenClosesTheOtherCopy` | deleted; a remote replica can now stay open for a minute, waiting for another relay | left, since a fence closes it |
| `TestExcessiveBacklogEndsTheStreamAndReleasesItsRecords` | the log's bound is tested, but not the release of its buffers | restored; see below |
| `TestJobIsPacedOnBothDisks`, `TestReadsDoNotAllocate` | allow the disk queue's piece size, and its three allocations per disk read | left, as designed |

## The other changed tests

A second model that wrote none of the changes read the remaining deleted and changed tests, and put their old limits back where the behaviour still
exists. Two of those limits failed, so the rewritten tests had hidden two regressions. Both fixes were measured only in the tests' models, on virtual time.

| old limit | rewritten test | result under the old limit | fix |
|---|---|---|---|
| A pause of 900 ms at 70% load refuses at most 0.2% of the next 5 s of requests. | a pause of 300 ms | 11.9% were refused: the queue served the newest first, and the oldest timed out. | That order now needs a recent refusal. `TestBacklogOfOneLongPauseCausesAlmostNoRefusal` passes. |
| Critical repairs get over half of a disk that all four priorities use. | more than scrubbing | 39% of the bytes, against 34% for other repairs | They rank earlier, and get 53%. |

| tests | verdict |
|---|---|
| reader: plan and steering | Replaced by `read_test.go`, which runs whole reads. The later retry of a slow or failed holder had no check: restored. Ranks and the queue limit per holder no longer exist. |
| reader: cache | Sound. Holders now mark hot needles; the tests of age and failure keep their limits. |
| hedge budget | Nothing checked that successes do not raise the burst: restored. |
| shedder and append queue | Replaced by the limiter's models, with goodput above 95%. Latency under overload is now bounded at p90, not at its maximum, as the order of waiters requires. For the pause, see above. |
| gateway: memory | Uploads are sound. The 503 for a download when memory is exhausted had no check: restored, without a spool. |
| gateway: failover and queueing | Sound. The overload flag is gone, and the hedge budget's tests bound degraded reads. An idle disk now predicts one seek. |
| link monitor | Sound, and it now tells dead nodes from a dead link. |
| disk queue and read queue | The image p99 keeps its bound of 1.2 times the quiet one. The repairs' minimum share had no check. It has one again, but at 5% where it was 10% ([costs](../decisions/store/disk-queue.md#costs)). Rate-limited disks are no longer detected. For priorities, see above. |
| jobs and decoding | Sound. The list of slow holders and the pause between pulls went with their tests. |
| scrubbing | Nothing loaded the saved times any more: restored. |
| writer | Sound. The test of seals under failures has more appends, adds a paused store and checks every needle. Its stores are now fakes, so broken connections are left to replication's tests. |
| replication | The release of unconfirmed records, and the refusal of truncated records and those of another volume, had no check: restored. |
| RPC | Sound. The new bounds on handshakes are tighter, and the plaintext test has one more case. |
| detector | Sound. The merged constants are both still 10 s, and the seeds and noise are the same. |
| runbooks | Sound. The rolling restart keeps its load and its order. A replaced disk now needs its directory, and the member's removal waits for a leader. |
| restore | Sound. It turns off the trash retention, which did not exist before. |
| admin | Stricter: it drives the page in a browser. The health of processes in an unreachable site is now "unknown". |
