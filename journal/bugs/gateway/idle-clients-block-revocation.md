# Idle clients could take all descriptors, and so keep a removed token valid.

Status: fixed

- **Found by** a model checking recorded requests.
- **Symptom:** with a limit of 1,024 descriptors and 1,200 connections.
- **Cause:** `max_connections` ignored the descriptor limit, and a token file that cannot be opened for that reason keeps its content.
- **Fix:** `max_connections` is at most a quarter of the descriptor limit. A second tester showed the bug through `admin_listen`, so each other HTTP listener takes at most a sixteenth, or 4,096. There it closes a connection that has been idle for 250 ms. Closing none blocked health checks, and closing at once reset requests (`TestNewOperatorConnectionIsEvictedOnlyOnceItIsIdle`).
- **Test:** `TestConnectionsLeaveDescriptorsFree`, `TestOperatorConnectionsLeaveDescriptorsFree`.
- **Cost:** fewer connections under a low limit.
