# A register was taken for unused after its holders had lost their logs

Status: narrowed

- **Found by** the model that wrote the layout. A key or signed path then took another object, and a tus upload got 404. A model testing the admin tools saw the same after a directory was rebuilt while three of seven nodes were down.
- **Cause:** a register is in one site, and is certain to be on only two holders. The layout forgot lost members at once.
- **Fix:** the layout keeps [the time of each loss](../docs/registers.md#lost-registers), and gateways answer 503 for the registers that may predate it. It uses only the existing fields, because directory members of an earlier build refuse new ones. Until a rebuilt site has a layout, the route feed gives the time.
- **What remains:** holders that return with an old copy of `data_dir`. If a value was only on those, every process is in a state that it could also have had without the upload, so no rule can refuse the one case and serve the other. Gateways of earlier builds ignore a loss, and so do all if a wrong clock has dated it over a day ahead.
- **Tests:** `TestRebuiltSiteRefusesOnlyTheRegistersThatItMayHaveLost`, `TestLossIsReportedForExactlyTheRegistersWithTwoLostLogs`, `TestLossOfASiteOutlastsChangesOfTheLayout`, and as an expected failure `TestRollbackOfEveryLogIsReportedAsALoss`.
- **Cost:** for 75 minutes after a site is rebuilt, half of the callers' own keys get 503, even new ones. So do half of the paths that were signed before it. Under cluster version 2, a rebuilt directory counts as such a loss. A path without a time takes a second register if it is used over 10 minutes before its expiry.
