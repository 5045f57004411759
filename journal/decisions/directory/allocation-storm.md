# A burst of allocations kept both directories down

## Problem

2 x 512 real nodes on 64 virtual machines got their first uploads at the same moment. For about 15 s, allocations failed with
"the other site's directory has confirmed nothing" and heartbeats timed out, although the link was fine. The same burst follows
every restart of a site, because each open volume has two originals there.

`haystore-scale` had never shown it: its nodes opened five volumes per second. With the new phase `open`, in which each of 2 x 1,500
gateways allocates four volumes, the directories did not recover at all. In 25 s about 16,000 calls per site failed and next to none
succeeded, nor did the heartbeats.

Each allocation asks the other site's leader for two disks, and each concurrent call needs a connection. So 3,000 allocations
dialled across the link at once, were hedged to the other four members after 300 ms, and were cancelled after 1.5 s, which closed the
connections. The retries dialled again. This is the loop of [handshake-storm](handshake-storm.md), whose fixes covered only calls
from nodes. Handshakes between members even bypass the servers' queue.

## Options

Ten members with 4 cores each, six simulating machines with 8, a 20 ms link, 100,000 volumes, and 2,000 deletes per second.
"Cheaper" is the three changes of the next section together; they were not timed singly.

| build | until all gateways take uploads | failed heartbeats in 25 s |
|---|---|---|
| before; three runs | not reached | 27,000 to 36,000 |
| cheaper, without a limit | not reached | 35,000 |
| at most 64 placements at once | 10.5 s | 0 |
| **both**; three runs | 5.9, 7.3 and 4.6 s | 0 |

On one 32-core machine with 2 x 750 nodes and no link latency, alternately: over 20, 8.1 and 7.5 s before, and 2.1, 1.8 and 1.8 s after.

Holding the slot until the other site has confirmed the commit halves the rate, since that takes a second round trip (21 against 12 s,
one run with saturated simulators). Batching the placements into one call would remove the limit of 64 per round trip. It was not built:
it changes the protocol between the sites, and a link of 80 ms still takes only 11 s.

## What else grew with the overload

| cost | share of the leader's CPU | change |
|---|---|---|
| each placement compared the names of all 18,000 disks, under the mutex that heartbeats need | 12% | the candidates are sorted by node |
| a candidate whose heartbeat had become late made the leader list all disks again, which made more heartbeats late | 12% | it is dropped from the list |
| a gateway that missed one batch of routes got its own read of the state | 16 to 24% | gateways with the same cursor share a page |

## Wrong turns

- With one simulating machine per site, the limit alone seemed to help little. The simulator was saturated, and its own timeouts
  looked like the directory's. Three machines per site separated the two. The saturation did expose the last two loops above.
- One process cannot simulate 1,500 nodes in this phase under a limit of 20,000 descriptors.
