# `erasure-status` said `erased` while a crashed gateway's copy of the content was served.

Status: fixed

- **Found by** a model reviewing the known issues. Clients without keys retried at another gateway after one `kill -9`. The content of 11, 13 and 32 of about 540 erased objects was still served under IDs from `admin list`.
- **Cause:** nothing recorded which needles of a dead writer might lack an ID.
- **Fix:** the directories [record them by checksum](../../decisions/gateway/upload-outcomes.md), and the check names a match without deleting it.
- **Tests:** `TestLastUploadsOfACrashedGatewayStayAndKeepTheSameContentPending`, `TestErasureWaitsForUnacknowledgedNeedlesWithItsContent`, `TestNeedlesBeyondTheLastReportOfADeadWriterAreRecorded`.
