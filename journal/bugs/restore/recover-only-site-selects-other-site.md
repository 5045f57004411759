# `recover --since --only-site` selects deletes through the other site

Status: fixed

**Found by** a model testing the restore.

**How it showed.** Five objects were deleted through site a while its second gateway was stopped. After a restore, `recover --since 1h --only-site b` selected them.

**Cause.** The second copy of a delete's log line can go to the other site, and did not say where it came from. The search took the site of the log for that of the delete.

**Fix.** Each line has the serving gateway's site. Searches omit the other site's lines, and a restore still reads them.

**Cost.** 11 bytes for each line.

**Test.** `TestOnlyARestoreReadsTheDeletesOfTheOtherSite`.
