# On a link of 10 Mbit/s, the congestion window overshoots, and a large upload can get 503.

Status: open

- **Found by:** a model testing the clients.
- **Symptom:** an upload of 66 MiB takes 60 to 100 s instead of 55 s. On a machine without spare CPU time, a few got 503; one logged that it had made no progress for 30 s.
- **Cause:** an instrumented build showed windows of 17 to 100 MB and up to 64 connections, many in TCP's backoff, while replies took seconds. A round is judged by its fastest reply, which may be a ping's. That this backoff causes the 30 s without progress is inferred, not observed.
- **Fix:** none. Stopping the growth only before the first decrease still left windows of 22 MB. Stopping it whenever replies are late was not tried: it could throttle a gateway that has one slow relay, and needs the link's benchmarks.
- **Test:** `TestWindowStopsGrowingWhileRepliesTakeSeconds`, expected to fail.
- **Cost:** none.
