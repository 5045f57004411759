# Through nginx, a delete waited 30 s for each paused gateway.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** with three gateways paused, a `DELETE` got 503 after 90 s.
- **Cause:** nginx repeats an idempotent method after a read timeout.
- **Fix:** a write moves to another gateway only in its first 4 s.
- **Test:** `TestNginxRepeatsNoDeleteAfterAReadTimeout`.
- **Cost:** if only one gateway is paused, the client has to repeat its delete.
