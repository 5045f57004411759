# A stopping gateway resets the connections in its accept queue, which fails uploads behind nginx

Status: open

**Found by** a model checking recorded requests. In 27 restarts of real processes, 3 of about 7,000 uploads got nginx's own 503, after a reset by the gateway.

**Cause.** Inferred from nginx's log, which also has resets during `connect`: closing a listener resets the connections that the kernel has completed and the process has not accepted. nginx has no health checks, so it connects until then, and it repeats no upload that it has sent.

**Fix.** None was tried. Emptying the queue first leaves the same race. Dropping SYNs meanwhile would close it, but would delay other clients by a retransmission in every stop. The runbook withdraws the node from nginx first.

**Test.** `TestStoppingServerAnswersItsAcceptQueue`, expected to fail.

**Cost.** None.
