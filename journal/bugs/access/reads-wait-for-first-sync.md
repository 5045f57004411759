# Each read takes 3 s at a restarted gateway that reaches no directory

Status: fixed

- **Found by:** a model testing the storage core. The delay equals the balancers' timeout.
- **Cause:** each read of the default tenant [waited 1.5 s for the first sync](default-max-age-before-first-sync.md), and again when it renewed `Cache-Control` after that wait.
- **Fix:** after one failed wait, a read requests a sync and is answered at once, with `max-age=0`.
- **Cost:** `max-age=0` lasts until that sync has ended.
- **Test:** `TestReadsStopWaitingForTheFirstSyncAfterATimeout`.
