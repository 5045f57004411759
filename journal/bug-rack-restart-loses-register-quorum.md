# Approved restarts and a rebuild left registers without a quorum

Status: narrowed

- **Found by** models testing uploads, the admin tools and restores. Requests failed while an approved rack was down, in a quick rolling restart, and for good after a rebuild without two nodes.
- **Cause:** holders ignored racks, `/startupz` ignored a holder's 1.5 s of silence, `safe-to-restart` ignored registers, and gateways kept nodes that the new directory never knew.
- **Fix:** holders are in distinct racks. Promises are logged, so only a node without a layout is silent, and `/startupz` waits for it. `safe-to-restart` refuses while a member of another rack does not vote. Absent and unknown members leave the layout.
- **Tests:** `TestRegistersWorkInBothSitesWhileAnApprovedRackIsStopped`, `TestNodeHasNotStartedUntilItsRegistersVote`, `TestRestartWaitsUntilAnAbsentNodeOfAnotherRackIsReplaced`, `TestRegistersSurviveARebuildWithoutTwoNodes`. With two racks, one must hold two of three holders, and its restart gives 503: `TestRegistersKeepAQuorumWithoutOneOfTwoRacks` is an expected failure.
- **Cost:** a dead node delays approvals in other racks by a minute, and nodes of two racks cannot be reserved together.
