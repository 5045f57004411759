# Approved restarts and a rebuild left registers without a quorum

Status: fixed

- **Found by** models testing uploads, the admin tools and restores. Requests failed while an approved rack was down, in a quick rolling restart, and for good after a rebuild without two nodes.
- **Cause:** holders ignored racks, `/startupz` ignored a holder's 1.5 s of silence, `safe-to-restart` ignored registers, and gateways kept nodes that the new directory never knew.
- **Fix:** holders are in distinct racks. Promises are logged, so only a node without a layout is silent, and `/startupz` waits for it. `safe-to-restart` refuses while a member of another rack does not vote. Absent and unknown members leave the layout. With two racks one must hold two of three holders, and cluster version 2 ignores racks, so there `safe-to-restart` refuses a rack and `admin restart` takes its nodes one at a time.
- **Tests:** `TestRegistersWorkInBothSitesWhileAnApprovedRackIsStopped`, `TestNodeHasNotStartedUntilItsRegistersVote`, `TestRestartWaitsUntilAnAbsentNodeOfAnotherRackIsReplaced`, `TestRegistersSurviveARebuildWithoutTwoNodes`, `TestSiteWithTwoRacksRestartsOneNodeAtATime`. The last replaces a test that required a quorum without either of two racks, which no placement gives. `TestRackWithBothReplicasIsUnsafeToRestart` expects the further reason.
- **Cost:** a dead node delays approvals in other racks by a minute, and nodes of two racks cannot be reserved together. A site with two racks, or on cluster version 2, takes longer to restart.
