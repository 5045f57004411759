# A TLS handshake that timed out with unread input used a core until the process ended.

Status: fixed

- **Found by** a model testing the gateway.
- **Symptom:** ten slow handshakes, or a pause of the process while clients connected, kept two cores busy after the clients had left.
- **Cause:** a read is repeated after a timeout if the socket has input. `crypto/tls` stores a handshake's error, so the repeat failed at once and consumed nothing.
- **Fix:** the deadline and the repeat lie below TLS, which sees only a final timeout.
- **Test:** `TestHandshakeThatTimesOutWithUnreadInputEnds`.
- **Cost:** none.
