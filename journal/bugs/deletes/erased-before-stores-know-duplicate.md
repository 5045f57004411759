# `erasure-status` missed duplicates and parts that their stores did not know as deleted.

Status: fixed

- **Found by:** a model testing the operator's tools, and one reviewing the code.
- **Symptom:** it said `erased` just after a restarted gateway had deleted a duplicate, and while a read-only disk had a part of an expired object.
- **Cause:** the stores judged by their own tombstones, which lag behind the directory's. Expired needles have none.
- **Fix:** the request names the needles that either directory has as deleted, expired or beyond the volume's exact length.
- **Test:** `TestStoreTakesDeletedNeedlesFromTheRequest`.
- **Cost:** a new field in two messages.
