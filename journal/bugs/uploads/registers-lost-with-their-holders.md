# A register was taken for unused after its holders had lost their logs

Status: fixed

- **Found by** the model that wrote the layout. A key or signed path then took another object, and a tus upload got 404. A model testing the admin tools saw the same after a directory was rebuilt while three of seven nodes were down.
- **Cause:** a register is in one site, and is certain to be on only two holders. The layout forgot lost members at once.
- **Fix:** the layout keeps [the time of each loss](../../../docs/design/registers.md#lost-registers), and gateways answer 503 for the registers that may predate it by the site's time. It uses only the existing fields, because directory members of an earlier build refuse new ones. Until a rebuilt site has a layout, the route feed gives the time.
- **A path signed in the second of the rebuild** still took a second object, as one run of `TestRebuiltSiteRefusesOnlyTheRegistersThatItMayHaveLost` showed: the site was rebuilt 0.4 s after its loss, and both times were rounded down to the same second. The loss is now dated at the end of that second, and the first layout waits for it (`TestSiteLossCoversTheSecondOfTheRebuild`). Adding the clock tolerance instead would refuse paths signed just after the rebuild, so a signer's clock must not be ahead by more than the duration of the outage.
- **Old copies of `data_dir`** have the right log ID. Each node therefore tells the leaders of both directories the time of its last synced write. A node that loads an earlier one takes a new ID before it votes. From cluster version 5, the directories commit those times.
- **Old logs that no directory can refute** are [a bug of their own](../access/two-old-register-logs-reuse-path.md). A whole site that returns from copies of `4475eda` is [detected](../upgrades/site-rollback-to-version-2-forgets-registers.md). Gateways of earlier builds ignore a loss. One that a wrong clock has dated over a day ahead is [redated](../../../docs/design/registers.md#lost-registers).
- **Tests:** `TestRebuiltSiteRefusesOnlyTheRegistersThatItMayHaveLost`, `TestLossIsReportedForExactlyTheRegistersWithTwoLostLogs`, `TestLossOfASiteOutlastsChangesOfTheLayout`, `TestOldDataDirectoriesOfAllHoldersGiveNoSecondObject`, `TestTwoOldLogsAreReportedAsALoss`, `TestPowerLossesAreNoRollbacks` and `TestGatewayWhoseClockIsAheadRefusesALostKey`.
- **Cost:** for 75 minutes after a site is rebuilt, half of the callers' own keys get 503, even new ones. So do half of the paths that were signed before it. A path without a time takes a second register if it is used over 10 minutes before its expiry. Each leader gets up to 200 more calls a second, and a node starts 2 s later while a directory does not answer.
