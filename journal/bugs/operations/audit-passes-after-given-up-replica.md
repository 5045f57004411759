# `remove-node` gave up the only current write replica without `--force`, and the audit then passed.

Status: fixed

**Found by** a model reproducing the known issues on real processes.

**How it showed.** Three holders of an open volume started from snapshots, and the fourth was removed. 20 of 20 new objects were unreadable, and both commands exited with 0.

**Cause.** The check of a removal considered only the needles below the provisional length.

**Fix.** `remove-node` and `remove-disk` need `--force` while a volume's length awaits that replica. The [minimum length](../store/corrupt-last-needle-raises-no-alarm.md) raises the alarm after any other way of giving it up.
A writer's seal that no store can confirm raises that length too, because a writer that stops sends no further report.

**What that missed.** If the writer dies and all four write replicas are rolled back or given up, the objects since the last minimum length vanish. From cluster version 4 the audit reports an unverified tail, and the case is in the failure model. Two executions leave the same bytes on every disk:
(A) the five machines lose power after needle 5; (B) their disks are snapshotted after needle 5, needles 6 to 9 are acknowledged, and the machines restart from the snapshots before the next report.
The audit knows in both that no process can vouch for the tail. Failing for that would fail after every power loss, which loses nothing, until an operator accepts a loss for each open volume without any evidence.
Only a directory commit before each 201 would separate them, and uploads to an open volume would then need both directories.

**Tried: a refusal.** A build in which `admin audit` and `audit --wait` exit with 1 on an unverified tail ran 18 scenarios of restores, rebuilds and substitutions on real processes, once each.
Two that lose no data failed, and passed without the refusal: a restore that skips a store, and the audit after a restart of all nodes. The runbooks' `audit --wait` would fail after every power loss too.
The only way on is `accept-loss --all`, which would become routine and also silences real losses. The refusal was not kept.
Refusing only if a directory member has kept running does not help (argued, not built): a crash of all nodes of a small cluster has that shape too.

**Second fix.** The loss stays outside the failure model, but the audit no longer passes: it exits with 3 if unverified tails are its only finding. The operator knows which execution it was.
For (A), `admin confirm-tails --all` marks the tails as verified. It accepts no loss and ends no other alarm, so it can be routine, and `accept-loss` stays for (B). It needs no new record: a verified tail already wins each merge.
`confirm-disks` was not reused, because it speaks of one site's directory, and two sites that restart together do not need it.

**Tests.** `TestVolumeKeepsItsRedundancyUntilAnAbsentWriteReplicaIsAbandoned` and `TestDeadMachineAfterRestartOfEveryProcess` were changed to expect the refusal before they force the removal. `TestWritersCountBecomesTheMinimumLengthIfNoStoreConfirmsIt` covers the writer's seal. `TestAuditReportsATailThatAllWriteReplicasMayHaveLost` covers the report.
`TestAuditHasItsOwnExitCodeForAnUnverifiedTail` covers the command, and replaces a test that expected such a volume among those that lack copies.
`TestConfirmationOfATailGivesUpNothing` and `TestConfirmationOfTailsKeepsTheAlarmForASilentWriteReplica` cover the confirmation.

**Cost.** A node that dies in a power loss of all four holders needs `--force` or `accept-loss` to be removed. After each power loss of both sites, the audit exits with 3 until one more command.
