# `admin list` failed for a whole site outage if the dark site had just allocated a volume.

Status: fixed

**Found by** a model that checked recorded requests under random faults.

**How it showed.** Every listing in the healthy site exited with 1.

**Cause.** The volume had a record but no file, and counted as empty only if both sites said so.

**Fix.** An acknowledgement needs all four write replicas, so a count of 0 from one of their processes suffices.

**Test.** `TestOnlyTheCreatingProcessListsAVolumeOfUnconfirmedLength`.

**Cost.** None.
