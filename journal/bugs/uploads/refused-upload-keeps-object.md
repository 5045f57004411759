# The object of an upload that got 409 or 422 stays live

Status: narrowed

- **Found by** models checking recorded histories. A load of 152,666 requests under 26 faults repeated it twice.
- **Cause:** two uploads with other content proposed their objects to one register at once. Deleting the loser needed all three holders to have run since, and one was down or restarted before the gateway asked. Unlike a duplicate, other content does not follow the winner's delete.
- **Fix:** a holder gives no vote for a second after its start. A proposal that has lost within 0.9 s, in one epoch, was therefore never chosen, and its object is discarded before the response.
- **What failed:** a build that needed only two holders to have run. Its test passed, but it could delete an acknowledged object: a repeat returns the object's ID, the third holder restarts with an old log, and a value that only one other holder had accepted then wins.
- **What remains:** a proposal that takes longer or spans an epoch, if a holder then restarts or leaves. The object stays, and `HaystoreUnreferencedObjects` fires.
- **Cost:** a restarted node votes up to 1 s later. The rule needs cluster version 5.
- **Test:** `TestRefusedProposalIsDiscardedWhileAHolderIsDown`, `TestRestartedHolderGivesNoVoteWithinRestartSilence`, `TestLosingProposalStaysIfItsHoldersForgetARepeat`. `TestRefusedProposalIsDiscardedAfterItsHoldersRestart` is expected to fail.
