# A file from another cluster stopped S3 in both sites

Status: fixed

**Found by** a model testing restores.

**How it showed.** A node started with the `data_dir` of a younger cluster, and every gateway reported lost names.

**Cause.** The checksum of `name-version` omitted the cluster ID.

**Fix.** It includes the ID.

**Cost.** A node ignores the file of an older build, and learns the version again from its first heartbeat.

**Test.** `TestWitnessKeepsItsHighestVersionAndIgnoresACorruptOrForeignFile`.
