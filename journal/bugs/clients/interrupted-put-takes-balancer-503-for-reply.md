# Behind a balancer, an interrupted `put` did not retry after a lost reply

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** after Ctrl-C, a gateway stored the object and its connection closed. nginx answered 503, and `put` wrote no row.
- **Cause:** `put` retried after an interrupt only if no response had arrived, and the balancer's counted as one.
- **Fix:** a file that has been sent whole gets the usual retries after any retryable error.
- **Cost:** after Ctrl-C, such a file is also sent again after a gateway's own refusal. A second interrupt ends that.
- **Test:** `TestInterruptedPutRetriesAfterTheErrorOfABalancer`.
