# A store in a crash loop is never repaired, and fires no alert

Status: fixed

- **Found by:** a model testing fleet management, with a store that crashed 0.5 s after each start. After five times `repair_grace`, half of the objects had one usable replica.
- **Cause:** each heartbeat reset the time for which the node had been lost. The alerts grouped by health, so each change between suspect and probation restarted their 30 minutes.
- **Fix:** lost time adds up until readmission, for nodes and disks. Eight processes in a row that run for less than 5 s are a fault of their own, until one runs for longer. The alerts sum the unhealthy states.
- **Wrong guess:** that adding up the time would suffice. Under the shipped systemd unit the gap between two heartbeats can stay below the 3.5 s of silence, so the node is never lost.
- **Cost:** a node that fails again during its probation is down, and repaired, sooner.
- **Tests:** `TestStoreInACrashLoopIsRepaired`, `TestLostTimeAddsUpUntilReadmission`, `TestFewRestartsInARowAreNoCrashLoop`, and `deploy/alerts_test.yaml`.
