# A test of `admin export` waited for every other writer of the machine

Status: fixed

- **Found by:** a run of CI beside other builds and clusters.
- **Symptom:** in `TestPartitionsOfAnExportHaveExactlyTheLiveObjects`, the command printed nothing for two minutes. The cluster logged no warning.
- **Cause** (inferred): an export calls `syncfs` before each checkpoint, and this test's output was on the disk that the compilers fill.
- **Fix:** the output is in the cluster's directory, as in the other tests of exports. No assertion changed.
- **Cost:** none.
