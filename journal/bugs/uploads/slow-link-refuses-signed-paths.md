# A round trip of 550 ms failed half of the signed paths

Status: fixed

- **Found by** a model testing uploads. They got 503 on every attempt.
- **Cause:** the call that locates a register in the other site was cancelled after 500 ms.
- **Fix:** that delay starts a call to the next peer and cancels none. A call may take 4 s, and ends when the link fails.
- **Tests:** `TestRegistersWorkAcrossASlowLink`.
- **Cost:** two silent holders fail a request after 4 s instead of 1.5 s.
