# A decode left out holders that were marked down but served

Status: fixed

**Found by** a model testing the core. Two holders returned while their directory had no quorum, and a third holder and the other site died. Reads got 503 with five of six fragments serving.

**Cause.** The gateway omitted holders marked down from a decode request, and only a directory with a quorum clears that mark.

**Fix.** It passes them as impaired, so that the decoder asks them last.

**Test.** `TestDecodeRequestHasADownHolderAsImpaired`.

**Cost.** A decode that cannot succeed may wait up to 5 s for a silent holder. The other site is asked meanwhile.
