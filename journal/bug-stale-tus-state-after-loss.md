# After the loss of two holders, a tus upload returns to the third one's earlier state

Status: open

- **Found by** a model testing the fixes of uploads. One holder was down during a `PATCH`, and the other two lost their logs before it was refilled. `HEAD` gave offset 5 after 10 was acknowledged. A completed upload did so too, and its next `PATCH` got 503.
- **Cause:** `resumable.Open` checks for [a recorded loss](../docs/registers.md#lost-registers) only if the register is empty.
- **Why it is open:** the last holder cannot tell whether its state is current. Checking every unfinished upload would also end those whose state is, which is the usual case, and `TestRegistersSurviveARebuildWithoutTwoNodes` requires that they continue. That change was not run.
- **Test:** `TestTusOffsetDoesNotDecreaseAfterARecordedLoss`, an expected failure.
