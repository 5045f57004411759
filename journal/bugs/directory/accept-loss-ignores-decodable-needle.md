# `accept-loss` gave up a needle that the other site could decode

Status: fixed

- **Found by** a model reading the code.
- **Symptom:** the other site had lost the needle's data fragment, but had four others. The command ended the alarm of a needle that a repair could restore.
- **Cause:** `MayPeerHoldAny` looked only at replicas and data fragments.
- **Fix:** a stripe with four undamaged fragments counts for each needle that none of them omits.
- **Test:** `TestDecodableNeedleBarsTheAcceptanceOfItsLoss`.
- **Cost:** none.
