# A slow upload outlived the register of its used signed path

Status: fixed

- **Found by** a model checking recorded histories. A second `POST` that ended 85 minutes later got 201.
- **Cause:** the register expired 75 minutes after the path, and the gateway forgot what it had read before the body.
- **Fix:** the upload asks for a lifetime that covers its size at the least rate. That alone failed for half of the paths, because a rejected prepare extended nothing; it does so too. An upload gets 503 if it outlasts that lifetime, or if the object that it saw is gone.
- **Tests:** `TestSlotOfASignedPathOutlastsTheSlowestBody`, `TestRejectedPrepareExtendsTheLifetime`, `TestSignedPathWhoseSlotExpiresDuringTheBodyTakesNoOtherObject`.
- **Cost:** the register of a large signed upload stays longer.
