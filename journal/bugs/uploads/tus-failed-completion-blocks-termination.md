# A tus upload could not be terminated after its last `PATCH` had failed.

Status: fixed

**Found by** a model testing uploads.

**How it showed.** The losing upload of a signed path got 409 "the upload is complete" for `DELETE`, and its chunks stayed for 24 hours.

**Cause.** Nothing cleared the flag that bars a termination during a completion.

**Fix.** The flag counts only while the completion's [lease](tus-completion-retry-storm.md) lasts; `DELETE` then gets 503. Afterwards it succeeds unless the slot has the upload's object.
A completion that outlasts its lease and a termination withdraws its object.

**Tests.** `TestRefusedCompletionPermitsTermination`, `TestAbandonedCompletionPermitsTermination`, `TestCompletionThatOutlastsItsLeaseAndATerminationLeavesNoObject`.

**Cost.** After a gateway's crash during a completion, the termination waits 8 s.
