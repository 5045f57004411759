# After a restart, the nginx cache served deleted and purged objects

Status: fixed

**Found by** a model testing the clients. With [fills that ended after the last purge](cdn-late-fill-restores-deleted.md) and two workers, 19 of 1,600 concurrent reads got 200.

**Cause.** The record of a purge was a cache entry. Inferred from the runs: until nginx has loaded a cache, a request misses an entry whose file another request is still reading.

**Fix.** The record is a plain file, whose existence each read tests. All 1,600 reads now get 404. There is no limit of 2 million records any more.

**Test.** `TestRestartedCDNServesNoLateFill`.

**Cost.** One `stat` for each read, instead of a subrequest. A scheduled command has to delete old records. Without it they use up the inodes, and purges then answer 500.
