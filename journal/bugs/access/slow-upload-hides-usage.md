# One slow upload suspends every tenant's usage and quota

Status: fixed

- **Found by:** a model testing tenants and access. While one client sent 40 MiB slowly, another tenant's 12 MiB through that gateway counted as 0 bytes, marked accurate, and its quota of 8 MiB refused nothing.
- **Cause:** objects count when their volume's settled count passes them, and a part of an unfinished upload holds that count back.
- **Fix:** each report also sums the acknowledged objects beyond its counts. The leader keeps the last sum of each gateway in memory, and adds it to what it publishes.
- **Cost:** one sum per volume in each report. The first version [counted some objects twice](unsettled-usage-counts-twice.md).
- **Test:** `TestUsageBehindAnUnfinishedUploadIsReported`, `TestUnsettledUsageCountsOnce`.
