# A removed gateway acknowledged deletes, which `recover --since` omitted.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** a node was removed while it was paused. After it resumed, it answered two deletes with 204. The command selected neither, and exited with 0.
- **Cause:** the directory refused the process's heartbeats, but not its deletes. The command reads only the logs of registered nodes.
- **Fix:** a call with clients' deletes names its gateway and process, and the leader refuses a removed one. The client gets 503. A check in the gateway would miss the requests that wait in its socket when it resumes. The gateway still discards its own unacknowledged needles.
- **Limits:** both the gateway and the leader need this build. A process that was removed under the name `NAME@ADDRESS` of a clash is not recognized.
- **Test:** `TestRemovedGatewayAcknowledgesNoDeleteUntilItsRestart`.
- **Cost:** two optional message fields. A removed node takes no deletes until its restart.
