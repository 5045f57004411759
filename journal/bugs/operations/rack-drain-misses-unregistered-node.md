# `drain --rack --wait` reports "holds no copies" before all of the rack's nodes have registered

Status: fixed

- **Found by:** a model reading the command. After a rebuild of the directory during a node's pause, it exited with 0 while that node held 52 of 120 objects.
- **Cause:** a rebuilt directory learns a node's rack only when the node registers, and the command looked only at the registered nodes.
- **Fix:** it waits, and names them, while the directory knows nodes that have not registered and the site fails its audit. If one then registers in the rack, the command fails and must be repeated.
- **Cost:** an unregistered node of any rack holds the command up until its copies are rebuilt. The first fix also [waited for removed nodes](rack-drain-waits-for-removed-node.md). Drains by name do not wait.
- **Test:** `TestDrainOfARackWaitsForNodesThatARebuiltDirectoryLacks`.
