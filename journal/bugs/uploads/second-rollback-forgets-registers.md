# Registers expired early after a rollback to the previous release, and late after the next upgrade

Status: fixed

- **Found by** a model checking a record of requests. After a second trial of the new build, two days after the first, the rollback forgot all keys and tus uploads. In another run, expired registers filled the tables after the upgrade.
- **Cause:** a table's time stops while the new build does not run, but the previous release reads and writes expiries as wall time.
- **Fix:** records of version 2 are converted to and from wall time.
- **Test:** `TestRecordsOfVersion2ExpireByWallTimeAfterADowntime`.
- **Cost:** none.
