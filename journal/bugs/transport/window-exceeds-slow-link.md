# On a link of 10 Mbit/s, the congestion window overshot, and a large upload could get 503.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** an upload of 66 MiB took 60 to 107 s instead of 55 s, and a few got 503 after 30 s without progress. At 3 Mbit/s beside small uploads, one of 34 MiB got 503 after 198 s and 58 changes of its relay.
- **Cause:** a log of each round showed windows of up to 100 MB, for two reasons.
  - A round ended with any reply, and was judged by its fastest. A link that serves each connection in turn answers a ping at once while data waits for seconds, so there were ten rounds a second, and none showed a queue.
  - Each round could quadruple the window, because the CUBIC curve is far above it before the first decrease, or long after the last.
- **Fix:** for 5 s after the reply to a large frame, small frames neither end a round nor measure its queue. The curve adds at most a quarter in a round.
  The upload of 66 MiB took 56 to 58 s in all of five runs, and the one at 3 Mbit/s succeeded in 109 s.
- **What failed:** stopping the growth only before the first decrease left windows of 22 MB. Stopping it while the mean round trip exceeds 1 s did not help on real processes. Ignoring only pings left windows of 32 MB beside uploads of 1,000 bytes.
- **Test:** `TestWindowStopsGrowingWhileRepliesTakeSeconds`.
- **Cost:** a window that first fills a fast link takes more rounds to grow. The first burst still has 6 MiB, which delays other uploads by about 4 s at 10 Mbit/s.
  Three alternating runs of the link benchmark on a busy machine showed no clear change in `clean-17` or `loss-0.1-17`. In `narrow-mix` the clips' median was 25 to 30 s, against 23 to 25 s.
