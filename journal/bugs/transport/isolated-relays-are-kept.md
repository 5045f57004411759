# A gateway kept two relays that reached no other store of their site

Status: fixed

- **Found by** a model testing the gateway's fixes.
- **Symptom:** for 70 s, every upload of that gateway got 503, and `/readyz/uploads` answered 200.
- **Cause:** a sender compares relays only by their latency and their number of sessions.
- **Fix:** a node whose gateway [is isolated](../gateway/upload-readiness-ignores-own-site.md) reports a million sessions, so senders replace it. From 30 s after the cut on, 39 of 39 uploads got 201.
  A node without the gateway role makes no probes. So any relay also reports that count for a minute once its attempts to open replicas on two stores got no answer, or until one gets an answer.
  That also replaces two relays in a partitioned rack, which reach each other, as a model testing the core found.
- **Test:** `TestSenderReplacesIsolatedRelays`, `TestRelayWithoutAGatewayReportsItsIsolation`.
- **Cost:** none. Older senders need no change.
