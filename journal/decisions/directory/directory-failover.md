# Writes after a directory fault

## Problem

Four faults stopped writes in both sites although a majority of members was healthy, or took the leases away too:

- A replacement member at a new address became leader. No process had its address.
- The leader's disk hung. The others elected a leader, but the old one kept answering heartbeats, because only its blocked Raft
  loop could have ended its term. The new leader saw no nodes, and placed no volume.
- A leader that reached its followers, but not the other site or its nodes, was never replaced.
- A panic in a command crashed all five members, again at each start.

## Discovery

| option | result |
|---|---|
| the leader's address in each refusal | Not built. It follows the leader, but fails once all five configured members are gone. |
| the lists in each heartbeat response | Not built. It needs the leader, which is what the process cannot find, and members send no heartbeats. |
| ask any member, periodically and after a failed round | Chosen. Nodes get the other site's list from their own directory, so the link carries 5 calls every 5 s and not 1,500. |

Calls use only the learned addresses, since each dead seed would add 300 ms to a failover. A list is adopted only if one of its addresses
answers, because members may advertise names that only their own site resolves.

The runbook for a new name had never worked as written: a member refused to start unless its own address was in `directory_members`. Only
the bootstrap checks that now.

## A leader that is partly cut off

Letting followers forward calls would hide the fault from the nodes, but not from the leader's own calls to stores and to the other
site. Stepping down without evidence would rotate the leader, and abort its jobs, throughout every real outage of the link. So a leader without
heartbeats or confirmations asks its followers to probe the same targets as itself, and hands over to one that does better twice.

| fault of the leader | seconds until a delete and a new volume in both sites (two runs, load average above 150 on 32 cores) |
|---|---|
| killed | 1.8, 1.6 |
| paused | 1.6, 1.8 |
| cut from the members | 1.7, 1.8 |
| cut from its nodes | 2.9, 3.0 |
| cut from the other site | 3.3, 3.4 |

## A command that cannot be applied

| option | why not |
|---|---|
| treat the failure as a rejection, and go on | The cause may be one member's disk or build, and the states would diverge silently. |
| grant leases from the last applied state | Another member may have applied more, and acknowledged a delete. |
| also ask a majority whether it has applied more | Not enough by itself: the leader alone applies a delete and acknowledges it, while three followers are stuck before it. `TestStuckMemberNeverMissesWhatAQuorumHasApplied` finds such reads. |
| also acknowledge only what a majority has durably applied | Chosen. It costs each member a second sync, unless another append follows, and one more message per follower. |

There is no command that skips an entry. Rebuilding the directory from the other site drops it, and is a procedure that exists and is tested.

## A site that moved unseen

Once, the test moved all five members within 4 s, between two polls of the other site. That site then knew no live address, and uploads stopped for good.
A move during a site outage would have done the same. Members now announce their site's addresses to the other site's members, which use them as seeds.
