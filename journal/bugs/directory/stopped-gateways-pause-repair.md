# Stopped gateways pause the repair of a dead store

Status: fixed

- **Found by:** a model testing fleet management, with three of nine nodes stopped that had no store.
- **Cause:** they counted towards a mass failure.
- **Fix:** only nodes with disks count, among the failing and in the total.
- **Test:** `TestStoppedGatewaysPauseNoRepair`.
