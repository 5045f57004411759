# A keyed or signed upload's duplicate outlasted the delete of an unreported winner.

Status: fixed

- **Found by:** a model that followed a lead of a [recorded check](../../reviews/tenants-recorded-check.md). A later recorded run showed it without a crash.
- **Symptom:** duplicates were live minutes after the deletes if the winner's gateway had stopped within 6 s, or the winner's own client had disconnected.
- **Cause:** `verifyWinners` dropped a winner that its writer had not reported as acknowledged. Such a winner's tombstone may be a discard after a revocation, and the duplicate then the acknowledged object.
- **Fix:** from cluster version 5 on the pair is kept. The duplicate is discarded once the delete history has a client's request for the winner, unless the winner has a discard mark.
- **Test:** `TestDeleteOfAnUnreportedWinnerDiscardsItsDuplicate`, `TestDeleteOfADisconnectedWinnerDiscardsItsDuplicate`.
- **Cost:** the leader reads an hour of the history when such a winner is deleted. If the request is not there, the duplicate stays, and `erasure-status` names it.
