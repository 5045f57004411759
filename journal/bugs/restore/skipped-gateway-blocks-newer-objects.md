# A skipped gateway blocked `recover` and `takedown` of objects uploaded after the restore.

Status: fixed

- **Found by:** a model reviewing the fixes of the operator's tools.
- **Symptom:** the first was refused, and the second stayed `pending`.
- **Cause:** the wait covered every volume from the first 10 minutes after the restore.
- **Fix:** it omits the volumes that the current directories have allocated. Their erasures still wait, since the gateway may know the first attempt of a repeated upload.
- **Test:** `TestSkippedGatewayDoesNotBlockAVolumeNewerThanTheRestore`.
- **Cost:** none.
