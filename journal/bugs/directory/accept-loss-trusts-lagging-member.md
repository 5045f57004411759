# `accept-loss` gave up needles of which a lagging member of the other site knew no shard.

Status: fixed

- **Found by:** a model reading the code. A test of the directories reproduced it; real processes were not run.
- **Symptom:** the loss was accepted although the other site had recorded two replicas. That site later withdrew it.
- **Cause:** any member answered `DescribeVolume` from its applied state.
- **Fix:** the acceptance of a loss and the dismissal of a tail ask for a read barrier. Repairs and seals do not, because they must work without that site's majority. An older build ignores the request.
- **Test:** `TestLossIsNotAcceptedOnTheAnswerOfALaggingMember`.
- **Cost:** a field in the request.
