# Records in uploaded content can hide an intact needle of a file without a superblock

Status: fixed

- **Found by:** the model that wrote [the fix for serving such records](salvage-serves-embedded-record.md), and staged on an in-memory disk.
- **Symptom:** a file lost its index file, its superblock and the header of a needle whose content had records of the same volume. The index then had an embedded record in place of the next needle, or no entry for it. Without an entry, the store also told the removal proof that the file could not hold that needle.
- **Cause:** the mount infers the salt from the records. Two embedded records outvote one real record, and a single one competes with it for the sequence.
- **Fix:** if records verify with several salts and none is proven, the file may hold any needle, as it already did with an ambiguous salt. It stays until every live needle has its full redundancy elsewhere or its loss is accepted.
- **Second fix:** neither a read nor a repair found the hidden needle, and the file's bytes cannot show which salt is real. A job has the directory's salt. If a holder reports a damaged shard with another, the job has it scanned again with that one, and copies the needle. Gateways read it from the new shard.
- **Cost:** while such a file stays, it keeps its deleted bytes. In a volume without an exact length, it may also hold needles beyond that length, so it stays after the repair.
- **Tests:** `TestSalvageExcludesNoNeedleThatEmbeddedRecordsMayHide`. `TestSalvageIndexesTheIntactNeedleAfterEmbeddedRecords`, `TestJobCopiesTheNeedleThatEmbeddedRecordsHide`. No case was staged on real processes.
