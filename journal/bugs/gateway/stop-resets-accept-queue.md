# A stopping gateway resets the connections in its accept queue, which fails uploads behind nginx

Status: fixed

**Found by** a model checking recorded requests. In 27 restarts of real processes, 3 of about 7,000 uploads got nginx's own 503, after a reset by the gateway.

**Cause.** Inferred from nginx's log, which also has resets during `connect`: closing a listener resets the connections that the kernel has completed and the process has not accepted. nginx has no health checks, so it connects until then, and it repeats no upload that it has sent.

**Fix.** `socket.DrainListener` attaches a filter that drops SYNs, and closes the listener once its queue is empty. Emptying the queue alone would leave the same race.

**Tests.** `TestStoppingServerAnswersItsAcceptQueue`, `TestDrainingListenerKeepsItsQueueAndCompletesNoHandshake`.

**Cost.** A client that connects in that millisecond waits for its connect timeout, or for a retransmission. A handshake that takes over a millisecond can still be reset. Listeners no longer use Multipath TCP.
