# Through HAProxy or nginx, an upload fails if its client shuts down its sending side

Status: narrowed

- **Found by** a model fixing [the objects of disconnected clients](haproxy-disconnect-keeps-object.md).
- **Symptom:** the client gets no 201, and no object stays. A gateway without a balancer answers it.
- **Cause:** a close and a shutdown both send a FIN. A gateway tells them apart by sending one byte of the response ahead, but a balancer forwards only whole headers.
- **Fix:** nginx and the cache failed such a client's reads too, and now ignore its FIN for those. Uploads have no fix. Without HAProxy's `abortonclose` the upload succeeds, but a disconnect does not reach the gateway, which then keeps an object whose ID nobody has. Removing `nolinger` did not help.
- **Why no setting helps:** the balancer receives the same segments in both cases until it sends a byte, to which only a closed socket answers with a reset. So it either aborts both uploads or completes both.
  An interim `1xx` response would be such a byte. That was tried with a mock gateway, which sent `100 Continue` after the body. Without the abort, neither balancer passed a closed client's reset on within a second, so the gateway saw the same in both cases.
- **Test:** `TestBalancersAnswerAHalfClosedRead`, `TestCDNAnswersUnusualRequests`. `TestBalancersAnswerAHalfClosedUpload` is expected to fail.
- **Cost:** nginx completes a read whose client has left until a write to it fails, as HAProxy does.

HAProxy answers 400, and a repeat that shuts down again fails again.
