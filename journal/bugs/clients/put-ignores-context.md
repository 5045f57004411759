# `Put` outlasted its context while its body was stalled.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** calls with a deadline of 2 s, and `put -` after SIGTERM, still ran 40 s later.
- **Cause:** nothing interrupted a blocked `Read` of the body.
- **Fix:** each read runs in a goroutine that the call abandons when its context ends.
- **Test:** `TestContextEndsPutOfAStalledBody`, `TestInterruptEndsPutOfAnIdlePipe`.
- **Cost:** the client copies each uploaded byte once more.
