# One elapsed time in Raft

## Problem

Five clocks decided expiry: the median of the wall clocks, a steady copy of it, the other site's copy, an elapsed time in a file on each member, and each gateway's
last agreed time. Each fix had added a rule to one of them, and three known issues remained. Wrong clocks at the start of all members gave
[early 404s](../../bugs/time/wrong-clocks-destroy-unexpired.md), and erased after 72 hours. One leader without its file adopted them at once: a model that reviewed the
known issues saw 5 of 5 unexpired objects erased within 8 minutes.

## Decision

[One count](../../../docs/design/time.md) is a lower bound of the true time, so the maximum of any two counts is one too. A missing file, a rebuilt directory, a dark site and a
restarted member are then one case. No long gap closes by itself.

| change | gain by itself: seeds of 300 that fail with the earlier rule in its place |
|---|---|
| only the count gives 404 | 267 hide an unexpired object |
| slow wall clocks give no site's time | 96 serve an expired one |
| an unknown count stays unknown | 32 vote early |
| only an operator closes a long gap | 249 vote early |
| a jump does not count towards the trash retention | 251 purge early |

`TestSearchFindsTheRulesOfClusterVersion3` gives these figures. It puts the old rules into the new code, without the delay of 72 hours. The old code itself fails
`TestClusterThatStartsWithAllClocksAheadHidesNoObject` and `TestClusterThatRestartsWithSlowClocksServesNoExpiredObject` on real processes. The new rules pass 5,000 seeds.

## What failed

- **Protecting only the deletes since the last exact count.** `confirm-time` would then have ended the trash of earlier deletes at once. The search purged early in 13 of 300 seeds.
  A rebuilt directory had dated deletes by slow wall clocks, or clocks that were slow by the length of an outage had made a count look exact. Now no jump shortens any
  trash, which is also less code. Deletes from before an outage, also of one site, stay for up to one more retention.
- **Letting a gateway continue its last time whenever the leader has none.** In 5 of 300 seeds, that time came from slow wall clocks, and the leader had since learned a later count. The gateway now discards it.
- **Exporting tombstone dates unchanged.** Backups and the scan for a rebuilt directory lack the jumps, so a closed gap counted towards the retention again. A model found
  that by reading; the search forgets deletes at a rebuild. The scan now adds the jumps to each date (`TestScanKeepsTheAgeOfADeleteFromAGap`).

## Rejected without a prototype

| option | reason |
|---|---|
| always take the maximum | The fastest monotonic clock would set the rate. A lead within 5 s is ignored. |
| followers copy the leader's count | Each election would lose one network delay. |
| date a tombstone by the wall time during a gap | Fast clocks would put it in the future. |
| refuse uploads with a TTL, tus and signed URLs during a gap | Every outage of both sites would stop them until an operator acts. Fast clocks can only make those expiries late. |
| keep the count in backups | Running nodes supply it, and an operator attends a restore anyway. |

## Executions that no process can tell apart

| A | B | answer in both |
|---|---|---|
| an outage of a day, with clocks that are then a day slow | a restart at once | Objects that expired during A's outage are served. |
| an outage of 50 s | a restart at once, with clocks 50 s ahead | The count advances, so objects in B expire 50 s early. |
| an outage of a day | a restart at once, with clocks a day ahead | Objects that expire within that day get 503. New expiries follow the wall clocks, so in B they are a day late. |

[The failure model](../../../docs/use/guarantees.md#wrong-clocks) names their tests. Refusing in the first two would need a confirmation after every restart of both sites.

## Cost

One commit every 10 s in each site replaces a synced file on each member. `sitetime` has 614 lines, and the clocks that it replaces had 680. With the
connection to Raft, the migration and the new command, the total has grown.
