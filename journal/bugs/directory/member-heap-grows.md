# A directory member's heap grew over 95 minutes

Status: closed without a change

- **Found by:** a model's [soak run](../../measurements/soak.md). The live heap went from 50 to 65 MiB, while routes and shard files tripled.
- **Cause:** no leak was found. A member keeps its applied Raft log in memory up to `directory.consensus.log_size`, 64 MiB, and a light load takes hours to reach that.
- **Evidence:** heap profiles of five members, on 2 x 7 nodes with 40 requests/s and a node's restart every 15 s.
  With the default, their live heaps went from 4 to 10 MiB to 18 to 27 MiB in 15 minutes, and the log's entries were nearly all of that growth. With a log of 1 MiB they stayed between 4 and 12 MiB for 40 minutes.
- **Wrong guess:** that the growth followed the routes and shard files. Those grew in both runs.
- **Not shown:** that the first run had no further cause. It saved no profile, and these runs had no S3 requests.
- **Test:** `TestLogIsKeptForLiveMemberThatLags` asserts the bound.
- **Cost:** none.
