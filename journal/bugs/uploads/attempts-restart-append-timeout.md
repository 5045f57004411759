# With frozen disks, an upload got no answer for up to 92 s.

Status: fixed

- **Found by** a model testing faults, as two uploads without an answer after 45 s. Freezing the disks of three of a site's four nodes repeats it: 366 of 960 uploads took 45 s or more (one run).
- **Cause:** each hedge or retry crossed the link, which counted as progress and restarted the timeout of 30 s.
- **Fix:** an upload also fails once its attempts together have waited 30 s for stores, with no commit in its volume pool. The slowest upload of the same scenario then took 33.7 s (one run).
- **Test:** `TestFurtherAttemptsDoNotProlongAWaitForHungStores`.
