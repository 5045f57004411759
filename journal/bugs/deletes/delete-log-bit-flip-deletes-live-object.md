# One flipped bit in a delete log made a restore delete a live object.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** the flip changed a line's sequence number. After the restore, an object that nobody had deleted got 404 in both sites, without a warning.
- **Cause:** a line had neither a checksum nor the ID's MAC, and an unparsable one was skipped silently. The logs of takedowns, copies, chunks and checkpoints share the format. The files of orphans, links and unsettled uploads verify their checksums.
- **Fix:** each line ends with a checksum. A corrupt line is skipped, and its day's file counts as incomplete: a restore warns, and `recover --since` fails. A truncated line is a torn write, which was never acknowledged. The lines of older builds cannot be verified, and are still accepted.
- **Test:** `TestLogReportsEachBitFlipAndReturnsNoAlteredEntry`, `TestTornWriteIsNotReportedAsCorruption`, `TestLogReadsPinnedLinesWithAndWithoutAChecksum`.
- **Cost:** a field of 17 bytes in each line, which older builds ignore.
