# A restarted gateway could not read from the other site without that site's directory

Status: fixed

**Found by** a model testing the directory. With the other site's members and both local holders down, a restarted gateway answered 503 for an object that the other site served.

**Cause.** Only the other site's directory named that site's nodes, and the gateway kept them in memory.

**Fix.** The gateway saves its sample, and starts from it.

**Limit.** A gateway with an empty `data_dir` still needs that directory once.

**Test.** `TestRestartedMonitorReachesItsPeersWithoutTheirDirectory`.

**Cost.** A new file, `gateway/peers`, written about every five minutes. Older builds ignore it.
