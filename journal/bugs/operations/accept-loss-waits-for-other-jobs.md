# `accept-loss` in a substitute did not end while the survivor's holders were down

Status: fixed

- **Found by** a model testing the operator's tools.
- **Cause:** the operation waits for the job that finds the missing needles. Its timeout of 30 s restarted whenever any job of the site ran, as during a resync. In two runs without such lasting work it ended after a minute.
- **Fix:** once the volume's own job has failed, other jobs no longer extend the wait.
- **Test:** `TestLossAcceptanceEndsAfterItsJobFailsWhileOtherJobsRun`.
- **Cost:** none.
