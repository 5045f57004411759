# After both sites lost writes of names, the table served what was left

Status: fixed

**Found by** the model that wrote the table, from its design.

**How it showed.** A lost name was not found, and a lost overwrite or delete was undone, without an error:
after a rollback of both directories beside running nodes, after a new bootstrap of both (`NoSuchBucket`), and after every restore.

**Cause.** A merge always counted as complete, even from a peer that was new or rolled back too. The nodes' marks were in memory, and were void after a merge.

**Fix.** A group serves nothing and collects no garbage while its highest row version is below a [required version](../../../docs/design/names.md#loss-in-both-sites).
`admin accept-name-loss` writes one tombstone above it, so the acceptance replicates and survives rebuilds with no mechanism of its own.

| alternative | why it was rejected |
|---|---|
| Follow the directory's `LostKeys`. | It does not show whether a name ever existed, so clusters without names would need the command. |
| Save the nodes' marks. | The rebuild of one site voids them too, and loses nothing. |
| A flag that only the operator clears. | The return of a current site should end the state too, and a late node should not set it again. |
| Let `confirm-disks` accept the loss. | It states the opposite: that the disks are current. |

Two first attempts failed. One version per client refused the requests to a second pair, because versions are comparable only within a pair.
And with marks alone, 3 of 5 runs still served old names: the group that found its rollback first verified the other with its pushes. Now only a merged group does.

**Tests.** `TestRollbackOfBothSitesServesNothingUntilTheLossIsAccepted`, `TestNewBootstrapOfBothSitesServesNothingUntilTheLossIsAccepted`,
`TestRunbookAcceptNameLoss` and `TestNamesSurviveARestoreAndAForcedRecovery` fail without the comparison of versions.

**Cost.** After both directories restart at once, names wait 5 s for the nodes. While names change, each node syncs a file of 20 bytes every 10 s.
A loss that no reachable node has seen looks like a restart, and is in the [failure model](../../../docs/use/guarantees.md#failure-model).
