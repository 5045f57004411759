# A full site did not compact a volume that was on flash or due for conversion.

Status: fixed

- **Found by:** a model testing the storage core.
- **Symptom:** deleted bytes stayed for six times `erase_deadline`, and `admin compact` failed.
- **Cause:** the planner chose a stripe, which needs room on six machines, while only the two holders may use their reserve.
- **Fix:** a due compaction is the fallback of any other maintenance job. It runs if that job could not be placed even in an idle site.
- **Test:** `TestFullSiteCompactsAVolumeThatItCannotConvert`.
- **Cost:** none.
