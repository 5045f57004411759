# Where the backlog of an overload waits

## The Go client

At 2.5 times the capacity of 2 x 3 nodes on one core, the Go client's goodput was 48%, and its median read took 2.8 s. Its 1,024 reads, uploads and deletes in flight
filled the gateways' queues, and its own queue served each call just before its deadline.

| change | why |
|---|---|
| Gateways report a wait of 10 ms for the CPU in `Server-Timing`, and the client's limit falls while most responses have it. | The signal needs no learned baseline, unlike a latency. A few slow nodes do not lower the limit. |
| The newest call goes first while the queue keeps growing. | A burst or a closed loop stays in order, so no goroutine of a job starves. |
| Writes take a turn among the reads while those are delayed. | Without that every write was served, and the reads got what was left: writes are 8% of the requests and most of the CPU time. |
