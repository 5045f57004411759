# After two gateways crashed, a keyed or signed upload's duplicate outlasts its delete

Status: open

- **Found by:** a model that followed a lead of a [recorded check](../../reviews/tenants-recorded-check.md). It killed a gateway during uploads, and then the one that had just acknowledged their repeats.
  Two duplicates were live 70 s after the deletes (2 of 2 runs). Without the second kill, all three were discarded. Whether the lead had this cause is unknown.
- **Cause:** `verifyWinners` drops a winner that its writer has not reported as acknowledged, which takes 3 to 6 s. Such a winner's tombstone may be a discard after a revocation, and the duplicate then the acknowledged object.
  By the code, the same holds for a winner whose own request failed, and whose ID a further repeat returned.
- **Effect:** the content stays under an ID that no client has. `admin list` shows it, and `admin erasure-status` answers `pending` and names it.
- **Possible fix, not built:** keep such a pair, and discard the duplicate once the delete history has a client's request for the winner.
- **Test:** `TestDeleteOfAnUnreportedWinnerDiscardsItsDuplicate`.
