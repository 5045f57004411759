# Ten lines of the status and its page were untrue or unreadable.

Status: fixed

A model testing the status page in Chromium found them on 2 x 8 local nodes. Each but the layout was then reproduced, and seen fixed, on such a cluster;
the layout in Chromium against a fake directory. The case without an open volume was reproduced only in its test. Each test failed before its fix.

| how it showed | cause | fix | test |
|---|---|---|---|
| Uploads were "limited" while all got 503. | Only the ability to open volumes was judged. | "Refused" with fewer than two responding machines in a site, or without an open volume. | `TestUploadsAreRefusedWithOneRespondingMachine`, `TestUploadsAreRefusedWithoutAnOpenVolumeOrADirectory` |
| An operation's row vanished with its leader. | Operations were only in its memory. | Running and failed ones are committed. Later leaders list them as failed, for a day or until they are repeated. | `TestNewLeaderListsAnInterruptedOperationUntilItIsRepeated` |
| A dead site had free space. | The last reports were summed. | Silent nodes and failed disks are omitted. | `TestFreeSpaceOmitsFailedNodesAndDisks` |
| "Repair has started" with the data safe. | Repair had no final state. | "Has ended" once no shard is recorded there. | `TestRepairEndsWithTheLastShard` |
| After an election the link was "down", and a silence too short. | A new leader has no confirmation yet, and knows no earlier heartbeat. | "Unknown" for up to 5 s, and "at least". | `TestLinkIsUnknownUntilANewLeaderHasHadTimeToConnect`, `TestStatusExplainsTheDrainAndSilenceOfADeadNode` |
| Nothing said that neither site could read a volume. | The sites sent only counts. | Each sends its first 1,000 IDs. Beyond those the line says "at least" or "may". | `TestDataNamesVolumesThatNeitherSiteCanRead` |
| A dead node's drain stayed at 0 without a reason. | Drains reported no problems. | The row says that it waits for the repair. | `TestStatusExplainsTheDrainAndSilenceOfADeadNode` |
| During a cut, Processes blamed the other site and omitted a dead local node. | The cut was recognized only with a healthy local site. | Both are named. | `TestProcessesNamesALocalFailureDuringACut` |
| Columns were unreadable at 667 to 768 px. | Rows wrapped only up to 640 px. | They wrap up to 1,100 px; 1,000 failed at 1,024. | `TestPageTablesFitATablet` |
| "Drain done" stayed after `undrain`. | Only a drain with shards left counted as cancelled. | Every undrain does. | `TestUndrainCancelsAFinishedDrain` |

A new leader does not resume an interrupted operation, and shows its progress of up to 5 s before the interruption. A drain that waits for
free space, or for another node, still has no reason in its row.

Cost: the command `SetOperations` and its record, in cluster version 3. It is committed at an operation's start and end, and at most every 5 s between them.
`SiteStatus` has two new fields, which older builds skip.
