# An interrupted `put` recorded no upload whose reply took over 15 s

Status: fixed

- **Found by** a model reviewing the clients.
- **Symptom:** on a slow link, `put` closed the connection of a complete upload. If the gateway had not noticed that before its 201, the object stayed without a row.
- **Cause:** one timeout of 15 s ended every request after an interrupt.
- **Fix:** that timeout spares a request that has been written completely, which only the client's stall timeout ends. After 3 s, `put` says what it waits for.
- **Test:** `TestInterruptedPutWaitsForTheReplyOfASlowLink`.
- **Cost:** `put` can outlast the first interrupt for as long as an upload may take. A second one ends it at once.
