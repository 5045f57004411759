# The remote copy of an expired key blocked the copy of its next use

Status: fixed

- **Found by** a model reading the [fix of a related bug](expired-remote-copy-overrules-reused-key.md).
- **Symptom:** in process, a key was used again while one holder was down, and the other two then returned with old logs. The register had the value of the earlier use. It was not staged on real processes.
- **Cause:** a stopped holder keeps a copy beyond the register's expiry, after which the ballots begin again. A proposer kept any copy with a later ballot.
- **Fix:** the proposer then reads the register again. A later change would be on a majority of the holders, so if its own value is still the latest, it replaces the copy.
- **Rejected:** always replacing the copy. A late proposer would overwrite that of a later change. Ballots that follow the time would depend on the gateways' clocks.
- **Test:** `TestRemoteCopyOfAnEarlierUseDoesNotBlockTheNextCopy` and `TestLateRemoteCopyKeepsThatOfALaterChange`.
- **Cost:** one read of the register in that case, within the copy's 1.5 s.
