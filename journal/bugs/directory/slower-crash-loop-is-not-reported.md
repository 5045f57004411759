# A store that crashes 6.5 s after each start stays healthy, and fires no alert

Status: fixed

- **Found by:** a model testing fleet management. A store was killed 6.5 s after each start and restarted 2 s later. No node became unhealthy, no alert fired in two simulated hours, and its shards were not rebuilt. No read was wrong.
- **Cause:** `minProcessUptime` (5 s) resets the detector's count of crashes, and 2 s of downtime stay below `silenceTimeout`. No alert counts restarts. This is the remainder of [crash-loop-is-never-repaired](crash-loop-is-never-repaired.md).
- **Fix:** a node is suspect once none of its processes has run for a minute in five minutes, until one does. `HaystoreProcessRestarting` fires at five restarts in an hour, also for slower loops and for directory members.
  Such a node serves its shards most of the time, so they are not rebuilt.
- **Rejected:** `changes(process_start_time_seconds)`, which follows steps of the wall clock and matches other programs' metrics.
- **Cost:** the gauge `haystore_uptime_seconds`. An election restarts the five minutes.
- **Tests:** `TestCrashLoopAboveMinProcessUptimeIsReported`, `TestRestartAfterALongOutageIsNoCrashLoop`, and `deploy/alerts_test.yaml`.
