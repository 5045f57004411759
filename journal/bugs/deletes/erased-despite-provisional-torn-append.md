# `erased` ignored a torn append in a volume with a provisional length.

Status: fixed

- **Found by:** a model following the testers' leads.
- **Symptom:** a repeat was `erased` 5 to 8 s before its torn first attempt left the disks.
- **Cause:** the leader asked a write replica's store for a torn tail only if the volume's length was exact.
- **Fix:** a torn tail keeps any volume unexamined.
- **Test:** `TestTornAppendKeepsAProvisionalVolumeUnexamined`.
- **Cost:** later erasures wait for the purge of that tail.
