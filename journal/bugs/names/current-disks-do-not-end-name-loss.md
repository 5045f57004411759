# The return of current disks did not end a loss of names

Status: fixed

**Found by** a model testing the name table.

**How it showed.** Both directories ran on old disks. One returned to its current disks, as the runbook says, and S3 still answered 503.

**Cause.** Each group lacked the other's mark, so both merged from an unmerged peer, which required a version above all rows again.

**Fix.** A group that is already below its required version when it begins a merge sets `HasKnownLoss`. That merge raises the requirement in neither site, so the recorded one decides.

**What failed.** Trusting any group that only the peer's mark has accused would have missed two rollbacks to different times.

**Cost.** One field, from cluster version 5 on.

**Test.** `TestCurrentDisksEndALossInBothSites`.
