# A stale member of the other site confirmed a rolled-back directory although a current member ran too.

Status: fixed

- **Found by** a model testing the storage core.
- **Symptom:** A deleted object was served from 62 to 101 s after its 204.
- **Cause:** The check accepted the first member's answer, and without a leader that may be of any age.
- **Fix:** It [checks the marks of a majority](rollback-before-mark-serves-deleted.md), or of all members that answer.
- **Test:** `TestStaleMemberOfTheOtherSiteVerifiesNoRollback`.
- **Cost:** That of the linked fix.
