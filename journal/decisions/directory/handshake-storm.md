# A restart of all nodes kept the directory down

## Problem

The first run of `haystore-scale` (2 x 1,500 simulated nodes, 1 million volumes) never left its first phase. We stopped
it after 60 s. Site a had lost its leader after 22 s and elected no other, site b was in term 12, and a member had 0 to
205 lease sessions. The machine had 32 cores and a load average of 67 before the run and 356 at its end.

We had expected the inventories or the tombstones to be the limit. Two profiles of a's leader, half a minute apart,
showed instead 51% and 64% of its samples in TLS handshakes, long after every node should have connected.

The loop: a member is slow, so a call times out or is hedged. Cancelling a call closed its connection, even in the
middle of a handshake. The retry needed a new handshake, which costs as much as dozens of calls, so the member stayed
slow. Thousands of runnable handshakes also queued ahead of the Raft goroutine, and the members' own dials among them.

## Changes

| change | reason |
|---|---|
| a node's abandoned call to a member finishes its handshake and waits up to 10 s for the reply | the connection returns to the pool, so retries cost no handshake |
| a server computes handshakes on at most half of its cores, and frees the slot while it waits for the peer | established connections and Raft keep the rest; a stalled peer holds nothing |
| a member's handshakes pass that queue | an election needs connections between followers just when all nodes dial |
| a node dials one member once at a time, and its other calls wait briefly for that connection | a search for the leader by four goroutines needs one connection to each member |

The first two were measured together with the changes to leases and inventories in directory-scale.md, because no run
finished without them. We cannot say what each gains by itself. The restart then took 39 s with no election.

With the last two, and a cheaper survey of the disks, the time from killing the leader to the next confirmed delete fell
from 4.0 s to 2.3 s, and failed deletes from 21,863 to 0. These are single runs at load averages of 90 and 75, and in the
first a backlog of deletes from the previous phase was still pending.

## What failed

At first the TCP connect outlived the caller too. A cut link then collected pending dials, each holding a socket for
10 s, in a run in which the link emulator ran out of descriptors. A connect costs the server nothing, so it now ends
with the call.

## Not tried

- X25519 without ML-KEM. The hybrid exchange was about 40% of a server's handshake, half of that in X25519 itself, so
  the gain is a fifth, at the price of post-quantum secrecy.
- Session resumption. A restarted node has no ticket, and a new leader has issued none.
- A leader's address in the answer of a follower. It would save about two of a node's dials at its start.
