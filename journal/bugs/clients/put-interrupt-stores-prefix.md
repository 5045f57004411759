# Ctrl-C on a pipeline made `put -` store the truncated input with exit code 0.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** about a third of 300 interrupts printed an ID.
- **Cause:** the signal ends the producer too, and the end of the pipe arrived before the signal had cancelled the context.
- **Fix:** the end of a stream waits 0.1 s for a signal. If one arrives later but before the reply, `put` fails and deletes its own object.
- **Test:** `TestInterruptAfterTheEndOfAStreamKeepsNoObject`.
- **Cost:** 0.1 s for each `put -` from a pipe.
