# The discard of unacknowledged uploads could delete acknowledged chunks and objects.

Status: fixed

- **Found by** a model reading the new code, before its release. It reproduced the first case on real processes, in 2 of 2 runs.
- **Chunks:** a gateway died between a tus completion's proposal and the update of the upload's state. Its last chunks counted as unacknowledged and were discarded, so every later `HEAD` and `PATCH` got 503. A chunk is now discarded only after its object's delete.
- **Objects:** holders with old logs could name an object that had been revoked and discarded. Its tombstone counted as a client's delete, so the acknowledged repeat followed it. A register that may have lost a change now names no winner, and a winner counts only once it is settled without a record. Records outlast every search for a winner.
- **Cost:** in those cases a real duplicate stays, and keeps `erasure-status` at `pending`.
- **Limit:** after a rollback that nothing detects, only the second rule applies. Its first version, which ignored only a winner that was already recorded and deleted, missed one that was reported later. A winner whose volume is dropped before the decision never counts.
- **A missing record:** the second version took "settled, and not recorded" for "acknowledged". On real processes, with old register logs, a restore of both directories and 2,600 uploads between the first attempts and their repeats, 9 of 10 acknowledged repeats were deleted. After a restore the leader reads only a volume's last 1,024 headers. It also skips erased needles, a running writer does not repeat lost reports, and a backup reads the records before the counts. Now only the writer's own count proves an acknowledgement, and only in the incarnation that created the volume. The delete history would prove a client's delete, but it has no index by needle, and an operator may delete an unacknowledged object too.
- **Tests:** `TestWinnerWhoseRecordMayBeMissingDeletesNoDuplicate`, `TestTusUploadResumesAfterACrashBetweenItsProposalAndItsCompletion`, `TestRegisterThatMayHaveLostAChangeNamesNoWinner`, `TestDiscardOfAnUnacknowledgedWinnerDeletesNoDuplicate`, `TestWinnerThatIsReportedAndDiscardedLaterDeletesNoDuplicate`.
