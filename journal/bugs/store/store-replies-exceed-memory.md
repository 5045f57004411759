# Plain clip reads took a store to over three times its memory limit.

Status: fixed

- **Found by** a model testing the gateway.
- **Symptom:** 1,205 MiB with a limit of 384 MiB, while four gateways read 16 MB clips over 1 Gbit/s.
- **Cause:** a read's memory was released when the disk returned, and not charged at all for a cached record. The buffer lives until the reply is sent.
- **Fix:** reads of needles, fragments and decoded ranges by other nodes are charged to a reply budget until their buffer's last reference is released. They wait for it, for 20 s if the caller has no other source. A gateway's replies to other gateways have such budgets too.
- **Test:** `TestUnsentRepliesAreBounded`, `TestUnsentRepliesToPeersAreBounded`.
- **Cost:** two allocations for each remote read. A burst that needs more than 20 s of a store's network moves to other sources or gets 503.
