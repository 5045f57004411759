# The admin API called a live `ID.jpg` never issued.

Status: fixed

- **Found by:** a model testing the gateway.
- **Symptom:** a takedown answered `never_issued`, and the same text kept answering reads.
- **Cause:** the extension was not removed, and malformed text counted as never issued.
- **Fix:** the extension is ignored, and text that is no ID, such as a URL, gets 400.
- **Test:** `TestTrashServiceNeverDeniesAnIssuedID`.
- **Cost:** none.
