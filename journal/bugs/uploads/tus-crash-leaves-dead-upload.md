# A crash undid a tus upload's completion

Status: fixed

- **Found by** models checking recorded histories and testing the storage core. After a kill within a second of the last `PATCH`, the upload could never finish, or its signed path took another object.
- **Cause:** the registers of tus were synced a second later, but the chunks were deleted at once.
- **Fix:** every vote is synced before it counts.
- **Tests:** `TestValueSurvivesAPowerLossOfAllHolders`, `TestOverruledValueDoesNotReturnAfterAPowerLoss`.
- **Cost:** two syncs on each holder for each change.
