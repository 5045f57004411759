# Ranges and table servers

## Problem

One pair of groups in the directory members holds about 100 million names. 40 billion need [about 3,300 ranges](range-size.md) in processes of their own.
A split must not lose a name, give a 404 from a stale map, or stop writes for over 1 s. [The design](../../../docs/design/ranges.md) has the result.

## Decisions

| question | choice | rejected, and why |
|---|---|---|
| How do two sites agree on a split? | They do not. One group splits in one command, and the wider of two groups splits at the other's bounds. | Fence, drain the outbox, then commit in both sites. It blocks during a cut. A group on old disks would still need the present rule. |
| Who owns the map? | Each site's groups. Their directory records what they report. | One map for both sites: a rollback or a rebuild makes the sites' bounds differ anyway. |
| What makes a stale map safe? | The process selects the replica by the request's key, and the leader checks its bounds. | A version of the map in each request: every split would invalidate all gateways. |
| How does the upper half get its data? | Hard links to the same files. Foreign uploads and garbage are pruned afterwards. | A copy takes minutes for 32 GiB. |
| How is a former group silenced? | Leases of 10 s from the directory. Old disks of former members can form a quorum, and Raft alone cannot exclude it. | A check with the peer for each read costs a round trip between the sites. |
| Where do the replicas of a rebuilt directory go? | Into a new subdirectory. The old ones stay closed. | Adopting them needs a rule for recovering many ranges, which does not exist yet. |

The leases have a cost: a site's names outlast its directory by only 10 s. A cluster without table servers or splits has none.

**A wrong expectation:** reports of marks were to replace most of `table/verification.go`. Members of version 5 and clusters without table servers still need all of it.

## The pause of a split

```sh
go test ./test/operations -run '^$' -bench SplitUnderLoad -benchtime 1x -split-names 50000 -split-rate 200
```

Real processes with 12 table servers and a link of 60 ms, on tmpfs and three cores of a busy machine. Each write is followed by a read in the other site.
Seven splits follow each other at a second's distance, while replicas and leaders move. No request failed in any run.

| build | longest write of each run, in ms |
|---|---|
| first | 1,624 |
| a follower names its leader | 1,895 |
| a new epoch of the peer replaces the session at once | 1,001; 922 |
| 1.2 s between splits and transfers of leadership | 810; 1,465 |
| a successor has been a live voter for 2 s | 1,336; 1,192; 789; 832 |
| the sites transfer 1.2 s apart | 958; 2,212; 893; 861; 738 |

By the logs, both halves are in sync 200 to 420 ms after a split. The longest writes met a transfer of leadership, which takes about 700 ms if the new leader has no connection to the other site yet.
Those over 1 s met two such events, or a transfer to a member that had just started. That withholds its vote for 800 ms, so Raft refused proposals for an election timeout.
The run with 2,212 ms has no logs, and its cause is unknown. Splits of gigabytes were not measured, and [opening such a checkpoint](range-size.md) took over 2 s.

Later, at a load average above 100, two alternating runs each gave 1,305 and 1,564 ms for the last build above, and 1,240 and 1,338 ms with recovery, trimming and delegated writes.
Three earlier runs of the latter gave 1,433, 1,361 and 2,145 ms. So the target of 1 s is not shown. Connecting a successor to the other site before its transfer is untried.

## A directory with 3,300 ranges

```sh
go test ./internal/table -run '^$' -bench DirectoryWithManyRanges -benchtime 1x
```

Models of 4,100 servers report to a real directory of one member. All replicas start on 1,000 servers, and a move takes one round.
After 12,380 moves in about 150 s, no server had more than 5 replicas, against a mean of 4.0. One second of reports took 1.0 s of CPU, including the callers'. A quarter of the profile is decoding.

## Bugs that the simulator and the tests found

| bug | fix |
|---|---|
| After a rollback, a stale order removed the upper half that the repeated split had just created. | A process ignores that part of an order for its first 7 s. |
| Table servers of the earlier directory drew the founders of a restored one into their group. | A replica checks the sender before it accepts a Raft message. |
| An empty replica, placed for the upper half, blocked the fork. | The fork replaces it. |
| The row version that a node presented was lost if the replica had yet to start. | The process keeps it. |

## Seeded bugs

Seeds of two virtual minutes. Only the two bugs that were found remain in `bugs.go`.

| bug | result |
|---|---|
| the upper half loses the outbox | found by the third seed |
| a session ignores unequal bounds | found by the first seed |
| the upper half loses the receipts | not found in 8 seeds |
| the directory forgets a range's marks | not found in 16 seeds |
| a replica serves without the directory's record | not found in 7 seeds |
| a range answers reads of foreign keys | the second seed did not finish in 5 minutes |

## Since then

[Recovery](range-recovery.md) covers all ranges, and [tombstones are trimmed](tombstone-trimming.md).

## The pause, in summary

With seven splits of 50,000 names and the moves that follow, no write failed. The longest took 1.2 to 2.1 s in five runs on three cores of an overloaded machine ([method](ranges.md#the-pause-of-a-split)).
