# On a link of 10 Mbit/s, the congestion window overshoots, and a large upload can get 503.

Status: open

- **Found by:** a model testing the clients.
- **Symptom:** an upload of 66 MiB takes 60 to 100 s instead of 55 s. On a machine without spare CPU time, a few got 503; one logged that it had made no progress for 30 s.
- **Cause:** an instrumented build showed windows of 17 to 100 MB and up to 64 connections, many in TCP's backoff, while replies took seconds. A round is judged by its fastest reply, which may be a ping's. That this backoff causes the 30 s without progress is inferred, not observed.
- **Fix:** none. Stopping the growth only before the first decrease still left windows of 22 MB. Stopping it while the mean round trip exceeds 1 s passes the test, but did not help on real processes and was undone: of six such uploads one got 503, and the others took 82 to 109 s. Without it, one of eleven got 503, and the others took 59 to 86 s. So the window's growth is not the only cause.
- **Test:** `TestWindowStopsGrowingWhileRepliesTakeSeconds`, expected to fail.
- **Cost:** none.
