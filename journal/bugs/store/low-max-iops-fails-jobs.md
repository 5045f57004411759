# A low `max_iops` made jobs time out on a disk that served reads.

Status: fixed

**Found by** a model testing storage.

**How it showed.** With `max_iops=2` and the default timeouts, compactions failed for lack of progress.

**Cause.** One source read of 6 MiB is paced to 24 s, and `jobs.source_timeout` is 15 s.

**Fix.** A store raises `source_timeout` to the time of 8 such reads, and `stall_timeout` to that of 16. With the defaults this changes nothing from a `max_iops` of 26 on.
A `max_iops` and `max_share` that make one read take over a minute are refused at the start, since the directory ends a job after 10 minutes without progress.

**Tests.** `TestJobOutlastsItsTimeoutsUnderLowMaxIOPS`, `TestMaxIOPSTooLowForMaxShareIsRefused`.

**Cost.** Such a store notices a hung source later. It goes by its own setting, so a store without the limit still needs longer timeouts to read from one with it.
