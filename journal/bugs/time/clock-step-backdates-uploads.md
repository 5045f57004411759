# After all wall clocks stepped forward, uploads were dated by the elapsed time

Status: fixed

- **Found by:** a model that examined why the script of another bug missed its scenario. [An earlier fix](../time/wrong-clock-stores-wrong-upload-time.md) caused it, and no release has it.
- **Symptom:** after a step of three hours, and until `confirm-time`, uploads were dated three hours early. `list --since` goes by those dates.
- **Cause:** a gateway replaced a differing clock by the site's time. Beside a count that is not interrupted, that is the elapsed time, even if every node's clock agrees.
- **Wrong guess:** that the gateways only lagged by one heartbeat. A delay of 3 s did not help.
- **Fix:** a gateway keeps its own time if that agrees with a later wall time of the site.
- **Cost:** if most of a site's clocks are wrongly ahead, so are its uploads' dates, as in cluster version 4.
- **Test:** `TestUploadTimeFollowsAStepOfAllWallClocks`.
