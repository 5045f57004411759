# Deletes failed while a wiped member rejoined a very large directory

Status: fixed

- **Found by:** a model's [benchmark](../../measurements/version-4-runs.md), in one run with 9 million volumes and 50,000 deletes/s. 20% of them were refused or failed; with 3 million volumes none was.
- **Cause:** the leader's queue of deletes had a limit on its length only. Above the directory's capacity, its delay passed the gateways' timeout of 5 s, and the leader committed only requests that had already failed. That run had a p99 of 3.6 s before the rejoin, so it was near that capacity. Without one member of three, each commit also waits for the slower follower.
- **Fix:** while further records wait, one that has waited for 3 s is refused instead of committed.
- **Staging:** three members per site with 200,000 volumes and a block cache of 48 MiB got 20,000 deletes/s, on a busy machine. Before the fix, goodput fell to zero even before a member was wiped. After it, 7,200 to 9,800/s succeeded during a rejoin and none failed; without a rejoin, 7,900 to 10,700/s did. In one more run without a rejoin, at a load average of 129 on 32 cores, the leader missed heartbeats for 25 s and deletes failed.
- **Not measured again:** 9 million volumes. That this run had the same cause is an inference.
- **Wrong guesses:** that a delete waits for the transfer (`TestSlowSnapshotToAWipedMemberDelaysNoDelete`), and that the truncation of an overflowing log piles up range deletions.
- **Cost:** deletes beyond the capacity still get 429, after up to 3 s.
- **Test:** `TestDeletesBeyondTheCapacityOfTheRemainingMembersKeepTheirGoodput`.
