# A dark site, seen from the app

A killed site refuses connections, and every front end handles that. A dark one drops packets. On separate machines this showed two
faults that the process tests could not.

**Go client.** A body that stalled halfway waited for the stall timeout of 10 s, although other calls had already found the site down.
That event now cancels the site's downloads, which resume in the other site.

**HAProxy.** Reads on reused connections waited for `timeout server`, then 15 s. Each idle connection took one, so 6 to 24 screens failed per outage.

| attempt | result |
|---|---|
| `tcp-ut 300ms` in `default-server` | no effect; `strace` shows that 2.6 never sets the option |
| keepalive probes after 1 s | no effect while a request is unacknowledged |
| `tcp-ut` on each server | worked in a network namespace, but on the virtual machines the sockets kept retransmitting; cause not found |
| a new connection for each read, and `timeout server 3s` | kept: only responses in transit fail |

nginx already opened a connection for each read. Its read timeout fell from 15 s to 3 s.

In one run the six machines went dark over 0.5 s instead of at once. The Go client's longest wait was then 1.27 s, because late successes restart its timer.
