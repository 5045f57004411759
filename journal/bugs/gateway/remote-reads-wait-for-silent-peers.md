# Reads from the other site failed for seconds while two of its nodes were unreachable

Status: fixed

- **Found by** a model testing partial outages. Four of five local nodes were dead, and the last gateway was partitioned from two of the other site's five.
- **Cause:** a read called only two peers. A peer that dropped packets stayed first until its connection failed, seconds later. Its calls held the link's budget meanwhile, and a wait for that budget counted as an error of the working peer.
- **Fix:** a peer is pinged once a call has taken 500 ms. If the ping gets no answer in a second, the peer goes last, its calls release their budget, and each of their reads takes a further peer, as after a transport error. A slow peer that answers the ping causes no further call. On real processes, 0 of 1,400 reads failed over the ten pairs of peers, against 167 without the fix.
- **Tests:** `TestRemoteReadsSucceedWhileTwoPeersArePartitioned`, `TestSlowPeersThatAnswerPingsAreNotReplaced`.
- **Cost:** one ping at a time to a peer with slow calls. Reads in the first 1.5 s of the partition take about that much longer.
