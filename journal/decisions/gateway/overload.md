# Refusing on arrival

## Problem

With [one second of waiting](limiter.md) before each refusal, clients with five immediate retries left a backlog of 12 s of work. The spare 30% of the capacity
could not drain it in 10 s.

## Where the time went

All runs have 16 nodes on 2 cores. The generator was not the limit without retries (dispatch lag p99 of 1 to 2 ms on a machine without other work). With retries the old backlog exceeded its 16,000 requests in flight.

- A refusal after a wait cost about 65 µs, and an average success 1,300. A third was system calls. A quarter was the wait: its timer, its trace, and stacks that the collector scanned and shrank.
- Each waiting request makes an open-loop client open another connection.
- The benchmark understated goodput (83% for 90% in one run), because reading the servers' counters took seconds and that time was counted. It now uses the generator's count.

The number of refusals is set by the clients: 2 per unit of capacity without retries, and 17 with five. A refusal on arrival costs 2.7% of a success, so goodput cannot exceed
about 95% and 55%. A longer wait only postpones refusals beyond the end of a short burst.

## Options

Once a wait has expired, a request is refused on arrival if the waiters already fill the limit. The budget is the number of such refusals per admitted request.
Figures with a star are from three alternating runs of six clusters on one machine. The others are from a machine with a load average of 60 to 180, so only large differences count.

| design | `once`, goodput % | `retries`, goodput % | read p99 10 to 15 s after the retries, ms | `closed`, goodput % |
|---|---|---|---|---|
| always wait | 83\*, 154\*, 92\*, 64, 72 | 35\*, 81\*, 39\* | 5,571\*, 295\*, 2,292\* | 65\*, 98\*, 80\* |
| always wait, for 250 ms | | 23 | failures | |
| budget 1,000 | | 56 | 46 | |
| budget 4, and further refusals delayed by 1 s | 81 | 66 | failures | 80 |
| budget 4, and further requests wait 0.5 s | 105, 97 | 54, 34 | failures twice | |
| budget 32 | | 52 | 4,567 | 53 |
| budget 48, and none after it is first exhausted | 98 | 38 | 2,826 | 67 |
| **budget 64** | 85\*, 62\*, 68\*, 91 | 70\*, 40\*, 33\*, 29, 46 | 37\*, 14\*, 982\*, 1,214, failures | 47\*, 36\*, 37\* |
| budget 64, and further requests wait 0.5 s | 71 | 66 | failures | 28 |

The second starred run of the first row rests on a capacity that was measured far too low.

The large budget was chosen because only it ever recovered in time. **It has a price:** clients that never pause get half the goodput, and false "link is down" verdicts are more frequent
(0, 3 and 8 against 1, 0 and 3 with retries). Without retries no gain was shown: the new design was worse in the alternating runs, and better in two pairs on the busy machine.

Wrong guess: that the model in `limiter_test.go` predicts recovery. It gave 9 s for a budget of 4, and the processes did not recover. The model has no cost for connections, and no run queue.
On a node, one immediate refusal spent 6 s in its handler. Why the remaining runs recover late is not established.

### The same choice on quiet machines

Five virtual machines each ran both designs in turn, with 16 nodes on 3 cores.

| design | `once`, goodput % | `retries`, goodput % | read p99 10 to 15 s after the retries, ms | `closed`, goodput % |
|---|---|---|---|---|
| always wait | 80, 99, 84, 92, 74 | 57, 66, 42, 70, 60 | 4,981, 5,730, 6,849, 5,583, 2,006 | 85, 72, 87, 85, 69 |
| **budget 64** | 112, 80, 92, 89, 93 | 36, 29, 35, 38, 33 | 11, 88, 331, 1,495, 140 | 53, 41, 57, 43, 41 |

The trade-off is real. Waiting serves more during a burst of retries, but every read is still slow 10 s after it. The budget stays, because the overload then ends with its cause.

## Clients that leave

With a client timeout below the longest wait, no wait ever expires, and the queue serves each request just as its client leaves. A client that has gone after a long wait therefore
starts an overload too. That holds goodput in the model, but not for cached images on processes (7 and 9%). There, a connection that is closed before it is accepted costs 80 µs, a read costs 220,
and 25,000 such connections a second take both cores. Accepting fewer would also fail the balancers' health checks.
