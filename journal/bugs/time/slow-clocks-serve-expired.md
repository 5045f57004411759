# A site that restarts with slow clocks serves expired objects again.

Status: fixed

- **Found by:** a model testing the storage core.
- **Symptom:** during a cut, every process of a site restarted, with the nodes' clocks 10 minutes behind. An object that had answered 404 was served again.
- **Cause:** no running member had the site's earlier time, and the other site gave none. So the directory took the nodes' median, and overwrote the later elapsed time that each member had saved.
- **First fix:** the site refused until the other one agreed. Two sites with equally slow clocks confirmed each other.
- **Fix:** wall clocks that are behind the [elapsed time in Raft](../../decisions/directory/elapsed-time.md) give 503. That entry also has the case that no process can detect.
- **Tests:** `TestSiteThatRestartsWithSlowClocksServesNoExpiredObject`, `TestClusterThatRestartsWithSlowClocksServesNoExpiredObject`.
- **Cost:** a cluster whose time was ahead needs `admin confirm-time` after the correction of its clocks.
