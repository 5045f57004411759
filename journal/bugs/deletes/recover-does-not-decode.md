# `recover` failed for trash whose data fragment was unavailable in each site.

Status: fixed

- **Found by:** a model testing the storage core, and one testing the operator's tools.
- **Symptom:** live objects of the same fragment were served.
- **Cause:** it read only replicas and data fragments.
- **Fix:** a parity holder of either site decodes the needle.
- **Test:** `TestRecoveryDecodesTrashWhoseFragmentIsUnavailable`.
- **Cost:** the new call `DecodeDeletedNeedle`.
