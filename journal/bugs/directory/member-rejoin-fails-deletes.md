# Deletes fail while a wiped member rejoins a very large directory

Status: open

- **Found by:** a model's [benchmark](../../measurements/version-4-runs.md), in one run with 9 million volumes and 50,000 deletes/s. 20% of them were refused or failed; with 3 million volumes none was.
- **Cause:** not found. The snapshot of 8 GiB took 104 s, beside a load that already had a p99 of 3.6 s.
- **Test:** none, because it has shown only at that size.
