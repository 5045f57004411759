# Behind HAProxy, nobody could delete at a full site, or take an object down during a cut

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** 503 for deletes and administrative requests, for as long as no gateway passed `/readyz/uploads`.
- **Cause:** one pool served all writes. Neither balancer sent a takedown to the other site while the nearest was dark.
- **Fix:** HAProxy then sends deletes, changes of a bucket's access and `/v1/admin/` to a pool that follows `/readyz`, with the other site as its backup. nginx tries the other site after six attempts that sent nothing.
- **Rejected:** forwarding every write to that pool. HAProxy can lose a gateway's early refusal of a large body, and the other site must not record an idempotency key.
- **Cost:** one more list of gateways in `haproxy.cfg`.
- **Test:** `TestBalancersSendOnlyDeletesToTheOtherSite`, `TestBalancersAnswerLikeAGateway`.
