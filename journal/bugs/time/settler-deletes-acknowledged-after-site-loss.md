# The cleanup of crashed uploads deleted acknowledged objects

Status: fixed

- **Found by** a model testing the register fixes, before their release. After a site loss with a power loss, a rollback of `data_dir`, or `kill -9` before the commit of cluster version 3, repeated keys made their first IDs give 404 (15 of 260 in one run).
- **Cause:** a restarted gateway took another object in the slot as proof that it had sent no 201. Its file may be stale, and a register may forget a value without a trace in the layout. The delete of a withdrawn object trusted such a register too.
- **Fix:** a gateway deletes only what the same process withdrew, and only [with proof](../../../docs/design/registers.md#unknown-outcomes) that the register has forgotten nothing, checked before and after the revocation. It links other objects to their repeats for `erasure-status`.
- **Tests:** `TestDuplicateIsDiscardedOnlyOnceItsWinnerIsDeleted`, `TestWithdrawnObjectStaysIfItsHoldersForgetARepeat`, `TestWithdrawnObjectStaysIfARepeatMayHaveItsID`.
- **Cost:** [the object of a crashed upload stays](../gateway/crash-before-201-keeps-object.md), and so does that of a failed one if a holder restarts or the epoch changes first. A holder's reply to a read has its uptime.
