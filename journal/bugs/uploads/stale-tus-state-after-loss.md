# After the loss of two holders, a tus upload returned to the third one's earlier state

Status: fixed

- **Found by** a model testing the fixes of uploads. One holder was down during a `PATCH`, and the other two lost their logs before it was refilled. `HEAD` gave offset 5 after 10 was acknowledged. In the same way, a test got a revoked and deleted ID for a key.
- **Cause:** gateways checked for [a recorded loss](../../../docs/design/registers.md#lost-registers) only if the register was empty.
- **Fix:** an unfinished upload from before the loss gets 503, and so does a key or path whose object is unreadable. An upload records the loss that it found at its creation, so that one never affects it.
- **Tests:** `TestTusOffsetDoesNotDecreaseAfterARecordedLoss`, `TestRepeatGetsNoRevokedIDAfterARecordedLoss`. `TestRegistersSurviveARebuildWithoutTwoNodes` demanded that such uploads continue, which contradicts the fix. It demands their offset or 503.
- **Cost:** the last holder cannot tell whether its state is current, so those uploads end too. Their state has a new field.
