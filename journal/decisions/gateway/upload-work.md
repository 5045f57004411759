# Less work for each upload

**An upload of 1,000 bytes costs half of the release's CPU time, but these changes gave only a tenth of that.** What is left at a low rate is the cost of waking four to six processes.
A clip of 4 MB meets its 40 ms. The mix takes 3.2 to 3.5 times the limit with two replicas, and **with three it costs more than the release did with two.**

## Problem

After the attempt tokens, such an upload still made about 125 system calls and 43 context switches on 2 x 4 nodes. Pacing added half a round trip to a clip.
Three write replicas had made the relay a store only where its rack was still free, and two had done so only for clips.

## Method

Cells are the nodes' CPU time in µs for each request, idle work included, in separate runs on new clusters. The data was in memory, the link took 20 ms, and the load was `haystore bench`.
**The builds of a comparison ran at the same time on the same cores,** three of a busy AMD EPYC VM unless stated. Compare only within a row.
A first attempt alternated the builds beside other benchmarks on a quiet VM. It was useless: one build cost 1,886 to 2,496 µs, and whichever ran last, when the others had ended, won.

## What each change gains

| change | load | before | after |
|---|---|---|---|
| The relay is a store of every volume on a fast disk. | 200 uploads/s of 1,000 bytes, 2 x 4 nodes, where chance already did that for half | 1,060; 1,053; 976; 987; 996 | 1,023; 1,018; 855; 958; 959 |
| Its receipt waits up to 5 ms for the quorum's status: one packet instead of three. | the same | the row above | 985; 997; 836; 961; 954 |
| A write replica's path is formatted once. | the same, in the last three runs | | 758; 891; 899 |
| The link's timer stops with the last confirmation. | the same | | 769; 898; 793 |
| A sender writes its queued records together. | 512 clients, 2 x 3 nodes | 174; 209; 195; 213 | 169; 200; 180; 201 |
| Frequent images go to the local stores in batches. | 500/s, two replicas | 722; 650 | 681; 634 |
| | 1,000/s, three replicas | 652; 625 | 632; 610 |
| | the same on ext4 | 908; 904 | 842; 812 |
| all | 200/s; the release took 1,939; 1,939; 1,965 | 1,020; 1,062; 1,037 | 918; 960; 963 |
| | 300/s, 2 x 7 nodes with three replicas | 1,378; 1,389; 1,232 | 1,342; 1,255; 1,238 |
| | the mix at 1,000/s, 2 x 4 nodes | 495; 456; 390 | 404; 448; 366 |

The receipt and the timer are within the noise in CPU time. They stay for their packets and for one or two context switches each. The queued records gain only at saturation, and an earlier comparison with 256 clients had them lose 6%.
The local batches use the round trip that the writer's site has to spare. On this link they need 25 uploads a second at a gateway, and a `PUT` of S3, which waits for its local stores, ends one at once.

**The pacing of clips fades** by half with each 6 MiB that meets no queue or loss. Ending it at once would overflow a link that is just fast enough for a paced clip.

## Against the release

`6e95e61a` with local keys, and `3f304f43`, three runs on a 32-core VM. Each pair shared eight cores, and the clips' builds sixteen. The VM's cores waited for the host's, and everything cost about twice as much as above.

| load | release | now | target |
|---|---|---|---|
| 1,000 bytes, 2 x 4 nodes, 300/s | 4,478; 4,579; 4,320 | 2,148; 2,151; 2,047 | 0.31 of the release (500 of 1,600); it is 0.47 to 0.48 |
| the same at 1,000/s | 2,458; 2,284; 2,465 | 1,235; 1,240; 1,269 | |
| 1,000 bytes, 2 x 8 nodes, 400/s, now with three replicas | 4,744; 4,786; 4,637 | 3,023; 2,905; 2,758 | |
| the mix at 2,000/s, 2 x 4 nodes | 836; 815; 774 | 702; 660; 642 | |
| as a multiple of the limit of 207; 205; 186, computed from `compare floor` | 4.0; 4.0; 4.2 | 3.4; 3.2; 3.5 | 3 |
| the mix, 2 x 8 nodes, now with three replicas | 1,005; 954; 889 | 1,160 (95 failed); 1,090; 897 | |
| as a multiple of that limit, which counts four copies | 4.9; 4.7; 4.8 | 5.6; 5.3; 4.8 | |
| 4 MB at 4/s, p50 in ms, 20 ms link | 44.2; 45.7; 45.0 | **38.7; 39.6; 39.6;** with constant pacing 43.3; 43.5; 44.3 | 40 |
| the same, 60 ms link | | 79.4; 79.8; 79.4; with constant pacing 102.2; 103.9; 103.2 | |

At 2,000 small uploads a second, the two clusters of 2 x 8 nodes overloaded their cores, and both failed requests.

## The link and the tail

All changes against none, alternating on a quiet 32-core VM, with the rows side by side on two to six cores each. Link cases took 36 s at 60 ms. The pauses are those of [two-of-three](two-of-three.md#latency), for 32 s.
The first run of the earlier build met memory that the host had not mapped yet, and is in brackets. One of its runs beside the competitor did not end within 80 s.

| case | figure | before | after |
|---|---|---|---|
| `loss-0.1-17` | image p99; clip p50, ms | (107), 78, 78; (249), 236, 213 | 84, 80, 78; 250, 227, 229 |
| the same with three replicas | | (178), 86, 81; (350), 235, 214 | 127, 84, 81; 232, 225, 252 |
| `loss-0.1-50` | | (324), 119, 94; (320), 220, 210 | 127, 127, 102; 216, 227, 228 |
| `bursts` | | (115), 108, 911; (271), 236, 225 | 111, 113, 110; 234, 232, 240 |
| `narrow-competitor` | the competitor's %; the uploads' % | (14.5), 8.8; (84.9), 89.6 | 7.8, 10.5, 9.9; 87.3, 91.0, 87.2 |
| | failed uploads of 9,083 | (474), 526 | 578, 482, 548 |
| pauses, 20 ms | image upload p99, ms | (2,604), 66, 59 | 71, 70, 70 |
| pauses, 60 ms | | (fails), 125, 127 | 129, 127, 122 |
| pauses, 20 ms, 1,000 small uploads/s on 2 x 7 nodes | | (78), 85, 70 | 70, 72, 65 |

Three replicas do not slow clips under loss: that median is of some 35 clips, and varies by 40 ms for either form. The one slow median, as probably the 396 ms in two-of-three, came with a starved emulator.
The p99 with pauses on the short link is higher in all three runs, but within the 71 to 73 ms that the earlier build had shown before. The pauses are random, and about 60 uploads decide it.

## What gained nothing

| option | result |
|---|---|
| A confirmation that completes no quorum waits 20 ms for the next one, which saves the third replica's packet. | 1,163; 1,335; 1,218 against 1,168; 1,249; 1,177 at 29 uploads/s a gateway, and 879; 825; 821 against 871; 867; 849 at 100. Its timer costs four context switches. |
| A multiplexed read is served on the connection's goroutine (unsafe, a bound). | A forwarded read of 4 KB took 385; 440; 464 against 407; 488; 449. |
| That handler's stack grows in one step. | 373; 399; 436; 414 against 375; 406; 441; 427 |
| No hand-off wakes a thread (`GOMAXPROCS=1`, a bound for every inline write). | 719; 730 against 831; 818, with 27 switches instead of 41. But each timer that an upload sets wakes that thread too, and a store needs it to poll during its sync. |
| `MADV_COLLAPSE` on the executable and the heap | 752; 750 against 831; 818. That is below [the bar of 10%](../system/low-level-optimizations.md), and needs huge pages for files. |
| Append streams on the pair's connection | Not built. It saves up to five handshakes for each volume, and nothing for an upload. A store without memory could no longer stop reading. |

## What stands in the way

Shares of the nodes' CPU time by `perf`, before the local batches:

| | 1,000 bytes, 2 x 8 nodes, three replicas | the mix, 2 x 4 nodes | forwarded read of 4 KB |
|---|---|---|---|
| the kernel's sends and receives | 12% | 21% | 13% |
| its writes and `stat` | 5% | 12% | |
| Go's scheduler, with its polls and futexes | 24% | 9% | 26% |
| `sysmon` | 9% | 3% | 3% |
| cipher and copies | 3% | 18% | 4% |
| other Go code, with allocation and checksums | 44% | 32% | 52% |

- **500 µs at a low rate.** The profile is flat, and the same code takes a fifth of the time in a closed loop, with warm caches and batches. One append costs its store about five context switches,
  because a blocking system call wakes `sysmon` and needs a second thread to poll. Only the runtime or asynchronous file I/O could remove those. On ext4 the write and the sync add 18%.
- **The mix at twice the limit.** The kernel, the cipher and the copies are half of it, and touch each byte from cold memory, which the limit's loops do not. The largest removable copy, into the record cache, is 3%.
- **The tail with pauses.** The pauses of the upload's own gateway alone give 69 and 114 ms (calculated). A client's second attempt costs a round trip more, so on the long link only sending every upload twice could meet 110 ms.
- **Clips** meet their target only with idle cores and large packets. With 2 x 3 nodes on three cores the p50 was 47 to 50 ms with or without the fading. With 1,500-byte packets, the connections' initial windows cost a second round trip.

A site of over 384 nodes gives its writers no replica. Their own store as the third would save one of five transfers, but would wear the flash of the same 192 machines. That was not tried.
