# An interrupted `put` recorded no upload whose reply was lost

Status: fixed

- **Found by** a model testing the gateway's fixes.
- **Symptom:** after one interrupt and a network stall of 13 s, an object was stored without a row.
- **Cause:** the stall timeout ended the attempt. The retry, which returns the first ID, could not read the file after the interrupt.
- **Fix:** once the whole file has been sent and a request has had no reply, retries continue despite the interrupt. An error response, also a balancer's, still ends the upload.
- **Test:** `TestInterruptedPutRetriesAfterALostReply`.
- **Cost:** `put` can send a file again after the first interrupt, for up to 8 attempts. A second interrupt ends it at once.
