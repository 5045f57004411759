# Short queues are not refused

## Problem

Two tests failed on a starved machine with tens of requests in flight. One of 16 players waited 10 s for `clip_read_memory` before its first byte.
That wait was not circular: a download holds no memory while it waits, and one that has begun is never refused any. In the other test an upload got `overloaded`.
The message names no resource. The append limiter is the likely one, because a stall of 0.5 s lowers its limit and each waiter had only 1 s.

A timeout cannot tell too much load from a stalled resource. The length of the queue can: an excess of arrivals soon makes it long.

## Options

Only the last was built.

| option | verdict |
|---|---|
| longer timeouts | every overload then holds more requests, and refuses them later |
| count only the process's CPU time | misses a stalled disk, link or peer |
| refuse once a queue has been non-empty for 30 s | refuses a closed loop of 16 clients on a slow machine |
| **up to 128 waiters get 60 times the timeout, and at most a minute** | chosen |

It covers the CPU, the start gate, unread connections, appends, and the gateway's read and upload memory. Connection slots, the stores' queues and peers' memory keep their timeouts.

## Consequences

- The timeout of 1 s had also enforced P4. A link cut now ends an upload's waits explicitly (`TestUploadsStopWaitingAtALinkCut`).
- A short queue of appends could serve each client just as it leaves, so an abandoned upload makes the newest go first.
- The wait for the CPU no longer shortens that for appends, which would have left a nanosecond after a stall.
- An overload with few excess requests per second is refused later, once 128 wait. The figures for a saturated link were not measured again.
