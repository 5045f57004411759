# `safe-to-restart` counted a holder of registers that had just stopped

Status: fixed

- **Found by** a model testing the register fixes. A second node was approved 2 s after the first had stopped, and 13 of 100 keyed uploads then got 503.
- **Cause:** the check trusted reports up to 5 s old.
- **Fix:** an approval needs reports that arrived after the check began.
- **Test:** `TestRestartIsRefusedRightAfterAnotherHolderHasStopped`.
- **Cost:** an approval takes about a second longer, and such a refusal up to 5 s.
