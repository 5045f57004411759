# Where the backlog of an overload waits

## Problem

At twice the capacity of 2 x 500 nodes, goodput fell and the median read waited 1.4 s. A local overload had answers after 12 to 19 s, and a cold start of 2 x 64 nodes took 30 s.
The backlog waited in the wrong places: in order of arrival in the Go client, for up to a minute in the gateways' "short" queues of clips, and for 10 s in unread connections.

Figures in the next three sections are single runs on a busy machine, so only large differences count. "Results" has the quiet runs.

## The Go client

2 x 3 nodes share one core, objects have 2 to 8 KB, and the load is 2.5 times the capacity.

| step | why | result |
|---|---|---|
| before | 1,024 reads, uploads and deletes in flight each filled the gateways' queues, and the client's own queue sent each call just before its deadline. | 48% of the capacity; median read 2.8 s |
| Gateways report a wait of 10 ms for the CPU in `Server-Timing`, and the client's limit falls while most responses have it. The newest call goes first while the queue grows. | The signal needs no learned baseline, unlike a latency, and a few slow nodes do not lower the limit. A burst or a closed loop stays in order, so no goroutine of a job starves. | In `fleet local`, every write succeeded and reads got the rest: 4,700/s, against 3,700 to 4,600 before. |
| Writes take a turn among the reads while those are delayed. | Writes are 8% of the requests and most of the CPU time. A gateway cannot keep the mix, since uploads go to few gateways, and their cost falls on other nodes. | 82%; 47 ms |
| A call is refused after 2 s in a lasting overload, and the newest stays first until that backlog is gone. | Otherwise new calls waited 1.4 s behind it after the overload. | 79% with the nodes' core 90% busy; 22 ms |
| The least limit grows with the square root of the delay. | Beside clients that ignore the signal, a limit of 16 refused 60% of the reads for 3 s after a site's restart. | 25% refused, with a constant of 20 ms; 40 ms was kept and not rerun |
| A site that has returned gets a bounded number of reads in flight, and a read goes to the less busy holder. | Reads at a slow node take all slots, whatever their share of the arrivals. | models only: 970 of 2,000 reads went to a slow holder, and now under 500 |

## The gateway

The same nodes, with real sizes and clients that send each request once to any gateway.

| step | median read; slowest answer |
|---|---|
| before | 400 ms; 12.4 s |
| While a node *sheds load*, every class serves its newest request, and all of a request's waits share `max_queue_delay`. The link's window leaves out waits for the CPU. | 90 to 97 ms; 4.0 to 5.8 s |
| The quantum shrinks to a quarter while rounds take over 4 ms. Each step of an admitted request waits for a round. | 50 to 57 ms; 3.9 to 6.8 s |
| Unread connections are held for 2.5 s at most, instead of 10. A shedding node hedges no read. | see "Results" |

- **The link.** The kernel's round trip would be simpler, but a TCP proxy hides the link from it. So both ends take the age of their socket's input, and the relay sends it as a
  status of stream 0, which older senders ignore. In the overload the windows of six gateways stayed at 29 MB together, instead of 5, and a clip's transfer took 0.3 s instead of about 1.2.
- **Queues measured in work.** Size alone would refuse a burst of clips, so a queue of appends must also have grown for 2 s while it was served. At three times a link of
  200 Mbit/s the median clip took 5 s instead of 29. More uploads are refused after over 2 s, 421 against 283, because clips were hardly refused before.
- **Handshakes.** A node times its key's signature when it loads it, and only a full handshake waits for that turn.
- **Silent connections** yield their slot, oldest first. `TCP_DEFER_ACCEPT` was not tried: beyond the backlog, SYN cookies would accept them anyway.

## Starts and pauses

A cold start of 2 x 32 nodes on two cores made 8,550 handshakes, which took a third of the CPU time. No other cost had over 7%.

| change | handshakes; s until normal |
|---|---|
| before | 8,550; 25 |
| A sample after a failure keeps the working peers in the other site. | 7,510; 25 to 30 |
| A periodic sample does too, unless half as many nodes again can be chosen. A node saves the cluster version, and so shares connections before its first heartbeat. | 5,080; 15 |

Append streams still dial their own connections, about 1,000 of them there. Moving them to the shared connection would save about 3% of the CPU time of the start, and was not built.

With a paused rack, a gateway whose two relays were both in it waited 6.7 s in the link's model, and now under 1.2 s. Deletes waited 200 ms for each paused peer of the
delete log for as long as the pause lasted, because those peers were drawn anew each second. The peer that answered now stays first.

## Results

`49531ac5` against itself with only these changes, in three alternating runs on a 32-core EPYC VM, with six clusters side by side on disjoint cores and data in tmpfs.
In the last run of "after" the VM waited 300 CPU seconds for its host. A closed loop's capacity varied by up to a factor of two, so the shares are rough. Misses are bold.

| | before | after |
|---|---|---|
| Go client, 2 x 3 nodes on one core, 2.5 times the capacity, 2 to 8 KB: requests/s | 3,267; 3,680; 4,077 | 7,609; 7,647; 5,315 |
| % of the capacity | 63; 52; 53 | **88**; 105; **84** |
| median read; slowest call, ms | 2,781 to 3,152; the timeout of 5,000 | 13 to 18; 2,143 to 2,203 |
| the same with real sizes: requests/s | 1,335; 1,006; 1,149 | 1,692; 1,671; 1,803 |
| % of the capacity | 147; 67; 63 | **89**; 105; 111 |
| median read; slowest call, ms | 2,260 to 2,843; 5,000 | 15 to 16; 2,203 to 2,760 |
| one attempt at any gateway, real sizes: requests/s | 1,123; 1,483; 1,525 | 1,380; 1,340; 1,196 |
| median read, ms | 622; 571; 528 | **51; 48; 78** |
| slowest answer, s | 18.2; 16.3; 14.6 | **9.9; 4.8; 4.5** |
| the same at 6,000 requests/s on four cores: requests/s | 3,011; 5,359; 5,399 | 5,226; 5,111; 3,915 |
| median read, ms | 697; 155; 196 | **143; 154; 970** |
| slowest answer, s | 17.7; 12.1; 10.3 | **4.0; 4.3; 9.9**, clips of over 12 MB |
| cold start, 2 x 64 nodes on four cores at 300 requests/s: handshakes | 23,250; 22,640; 20,010 | 14,640; 16,840; 13,640 |
| s until normal | over 30 in each | **25; over 30; 20** |
| image read p99 beside a backfill, ms | 218; 198; 196 | **202; 180; 272** |
| beside a viral clip | unfinished; 15; 55 | 24; 27; 18 |
| beside 2,100 silent connections a second | 2,916; 2,874; 2,996 | 31; 34; 33 |
| beside 1,500 RSA handshakes a second | 325; 388; 181 | 13; 17; 36 |
| uploads of 50 that a gateway with a seventh of a core refuses over 2 s after a cut | 30; 15; 30 | **11; 12; 10** |
| link benchmark, `narrow-mix`: median clip, s | 22; 22; 24 | 11; 16; 10 |
| `bursts`: image p99, ms | 108; 106; 103 | **562** with a false alarm; 129; 109 |

Clients without the Go client's limit gain latency, but no goodput: in two of three pairs they lost 4 to 27%. The backfill's tail is not attributed; in a local run its generator lagged by 82 ms.
A cold CDN was not measured.

## The mix through S3

On 2 x 16 machines the mix served 20,000 requests/s, but 6,700 of 40,000. It was reproduced with the roles of `haystore-lab fleet` on loopback addresses, without a link delay:
2 x 3 nodes, one range, sizes divided by 32, and four generators on their own cores. For a saturated table, all ten members share one core with busy loops.

A gateway kept up to 256 calls of 32 lookups in flight, and queued the rest in order, within the same timeout of 5 s. The members refuse only beyond 4,096 calls, so nothing refused early.
Once a lookup took over 300 ms it was repeated without a budget, at followers, which ask the leader, and in the other site. The logs showed up to 10 attempts. The push to the other site starved,
each read of a recent row decoded a growing outbox (45% of one leader's samples), and the groups lost their leaders. The waiting requests also took all of the gateways' connection slots.

Now a `limiter.Limiter` for each range bounds a gateway's lookups of names, by the latency of the attempts that answer. PUTs and DELETEs begin with a lookup, so they are refused before they store anything.
A stall gives no sample and lowers no limit while it lasts. Fixed smaller limits were not tried: their sum grows with the fleet.

Single runs on a busy machine. The capacity is that of 256 clients in a closed loop, just before the overload.

| saturated; offered requests/s | before: capacity; goodput | after |
|---|---|---|
| the table, beside two busy loops; 7,000 | 2,024; 584, and most failures are timeouts | 1,989; 1,988, and the failures are 503s |
| the table, beside four | 1,992; 369 of 16,000 | 1,116; 1,285 of 8,000 |
| the gateways, all on one core; 12,000 | 4,531; 3,771 | 4,629; **3,696** |
| a model of 200 lookups/s; 600 | 45% answered within 3 s | 103%, with the backlog's end |

Then `9367aff7` against itself with this change, in three alternating runs on a 32-core EPYC VM, with the three clusters side by side. The VM waited 112 to 318 CPU seconds for its host in each run of 35 s,
and the report marked the generators as starved in every overload. The capacities were lower than planned, so the load was 7 to 13 times the capacity, and not two to three.

| saturated; offered requests/s | before: goodput; % of the capacity | after |
|---|---|---|
| the table; 20,000 | 215; 185; 235: 11; 9; 16% | 1,879; 1,579; 2,139: **91**; **94**; 102% |
| the table, beside two busy loops; 7,000 | 95; 180; 162: 9; 18; 21% | 797; 420; 987: **80**; **69**; 96% |
| the gateways; 15,000 | 561; 996; 729: 44; 53; 60% | 988; 808; 958: **58; 64; 58%** |

- **Saturated gateways miss the target of 95%**, with 80 to 85% at about three times their capacity, before and after. Their core is full, and a right answer costs 255 µs instead of 210, with the refusals' connections.
- The earlier 420 to 910 of 6,000 requests/s had nodes and members on the same cores, and starved generators. That arrangement was not rerun.
- The generators hold a connection for each request in flight, and spend four times the CPU time on each right answer in an overload. The report marked them as starved in several overloads. Descriptors were not among the most frequent errors.
- Writes have no adaptive limit of their own, so a load of only PUTs is shed only once it delays lookups. A request with two lookups can be refused at the second.

## Wrong guesses

- That the gateway's weights keep the mix. They apply only while two classes have waiters, and on shared cores the queue is the kernel's.
- That only an overload makes a queue grow. The waiters of a closed loop also grow while the limit falls, so a bulk upload of clips across a slow link was refused.
  Growth now counts the requests in service too.
- That a round of the client's limit can wait for as many responses as are in flight. At 500 requests/s that took 2 s, and the limit never fell.
