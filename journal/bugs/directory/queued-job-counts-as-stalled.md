# A job that waited ten minutes for its coordinator's slot counted as failed

Status: fixed

- **Found by:** a model reading the code, and staged with simulated stores.
- **Symptom:** `status` counted a failure although every disk worked. Five of them turn a stripe that only had to move into replicas.
- **Cause:** the leader gives a node more jobs than `jobs.max_jobs`, and a waiting job reported no progress.
- **Fix:** such a job reports the progress of those that hold the slots. A flag alone was rejected, because hung jobs would then keep it waiting for ever.
- **Cost:** one optional heartbeat field.
- **Tests:** `TestJobThatWaitsBehindAdvancingJobsDoesNotFail`, `TestQueuedJobReportsTheProgressOfTheJobsBeforeIt`.
