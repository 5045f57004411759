# An interrupted `put --resumable` received its ID and wrote no row

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** on a slow uplink, `put` waited 23 s after Ctrl-C for the last `PATCH`, and exited with 1. The object stayed live.
- **Cause:** no request could start later than 15 s after the interrupt, so the `HEAD` that confirms the ID was cancelled.
- **Fix:** once a file has been sent whole, only the client's attempts bound its further requests.
- **What failed:** a first fix restarted the 15 s at the reply. It passed this case, but not [a balancer's 503](interrupted-put-takes-balancer-503-for-reply.md). A first test passed without any fix, since its delay of 17 s counted as a stall.
- **Cost:** see that bug.
- **Test:** `TestInterruptedResumablePutConfirmsItsID`.
