# `Head` and `CheckExistence` ignored the Go client's retry budget

Status: fixed

**Found by** a model testing the clients. In an overload, 200 calls sent 1,600 requests instead of 300.

**Cause.** The client recognized an overload by the JSON body, and a response to HEAD has none.

**Fix.** It also reads `Haystore-Overloaded`. `PutResumable` is exempt once it has sent its last bytes, since only its HEAD can return the ID of the stored object.

**Test.** `TestRetryBudgetCoversHeadButNoUploadThatMayBeStored`.

**Cost.** None.
