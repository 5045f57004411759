# Reads from the other site went to nodes without a gateway, and failed

Status: fixed

- **Found by** a model testing the storage core.
- **Symptom:** a site had two gateways and four nodes with `enable_gateway=false`. After both gateways had been down for 36 s, 43 of 100 reads that needed that site got 503.
- **Cause:** a read tried two peers whatever their role, and a sample without a gateway was kept for up to 5 minutes.
- **Fix:** a read chooses among the peers with a gateway. While there is none, the sample is renewed every 5 s.
- **Test:** `TestRemoteReadSkipsPeersWithoutAGateway`, `TestSampleWithoutAGatewayIsRenewedPromptly`.
- **Cost:** those calls to the other site's directory.
