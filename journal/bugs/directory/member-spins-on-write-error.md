# A member whose table writes failed used a core and ignored SIGTERM

Status: fixed

**Found by** a model testing with failures reported against other systems. With EFBIG, the member stayed in `pebble.Open` and logged 200 lines a second.

**Cause.** Only ENOSPC ended the process. Pebble repeats a failed flush without delay or end.

**Fix.** The member exits with status 1 after more than ten background errors without a successful flush or compaction between them.

**Test.** `TestRepeatedWriteErrorsEndTheProcess`.

**Cost.** A short burst of write errors restarts the member.
