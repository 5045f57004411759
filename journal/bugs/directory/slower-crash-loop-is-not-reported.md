# A store that crashes 6.5 s after each start stays healthy, and fires no alert

Status: open

- **Found by:** a model testing fleet management. A store was killed 6.5 s after each start and restarted 2 s later. No node became unhealthy, no alert fired in two simulated hours, and its shards were not rebuilt. No read was wrong.
- **Cause:** `minProcessUptime` (5 s) resets the detector's count of crashes, and 2 s of downtime stay below `silenceTimeout`. No alert counts restarts. This is the remainder of [crash-loop-is-never-repaired](crash-loop-is-never-repaired.md).
- **Possible fix, not tried:** treat several new processes within minutes as a fault, or alert on changes of the process's start time.
- **Test:** `TestCrashLoopAboveMinProcessUptimeIsReported` is expected to fail.
