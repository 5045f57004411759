# The audit counted stale parity while a data fragment lagged.

Status: fixed

- **Found by:** a model following the testers' leads.
- **Symptom:** the audit passed, but a live photo got 503 with four fragments up.
- **Cause:** parity counted as current whenever it had purged more needles than all data fragments together.
- **Fix:** such parity is stale if it is behind the other parity fragment. From cluster version 5 on, the record of a purge also flags each parity fragment that it left out.
- **Rejected:** counting parity only while it equals the data fragments' sum. A lagging or lost data fragment would then make both parity fragments stale, although they decode.
- **Test:** `TestParityIsStaleWhileADataFragmentLags`.
- **Cost:** a flagged fragment gets one repeated purge.
