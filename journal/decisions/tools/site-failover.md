# The Go client while a site is dark, and when it returns

## Problem

At 70% of the capacity of [2 x 500 nodes](../../measurements/full-size.md), goodput fell to a third while a site was dark, and to a seventh when it returned.
2 x 16 machines reproduced the fall at the return, with a client that printed its attempts and queues in each second. Rates below are those of one generator, which offered 15,500 requests/s, 1,270 of them writes.

## Causes

| measured | cause | change |
|---|---|---|
| The surviving site forwarded a third of its reads, and the dark site's clients got 10,000 of their 14,200 reads/s. | Reads were direct only in the nearest site. | The client keeps locations for each site. A volume's first read there costs a second round trip. |
| 2,700 write attempts/s, of which 700 dialled the dark site | Retries alternated between the sites, even to one that was known to be down. | A write skips that site. |
| 2,000 to 2,600 probes/s | A gateway holds refusals beyond 100 a second. Each held write became overdue, and probed two gateways. | No probe goes to a gateway that has responded within 50 ms. |
| At the return, 9 of 10 uploads used a register. A machine made 4,000 calls/s for 250 writes/s, and 156 handshakes/s. Reads fell to 620/s. | Five seconds of writes were waiting to retry, and a retry cannot use its token. `link_down` also dropped the gateway's other tokens. | At most 64 writes wait in a lasting outage, and the tokens stay. |
| For 20 s the surviving site was saturated, while the other had over a core of four idle. | Calls returned by the clock. The writes resume at once, so one site had them and nearly all reads. | While reads are delayed, the returned site gets as many in flight as the other. |
| Reads still fell to a third for 3 s. | The writes open their relays and volumes, and after a restart the site's gateways start later than its stores. | For 20 s, writes keep the bound of 64 while reads are queued. |
| After a restart, 1,900 writes were pending when the first one succeeded. | Gateways stop reporting `link_down` once the other site's nodes answer, seconds before they can open volumes. | The bound lasts until a write succeeds. |

Two more were read in the code, and grow with the site. A pick examined every gateway of a site whose gateways had all failed; it now examines 16.
Gateways were avoided for up to 16 s after the outage, so the first few to pass a probe got all calls; the outage's end now removes those failures.

## Options for the writes

| option | verdict |
|---|---|
| the existing retry budget | rejected by argument: reads refill it, with nearly three retries for each write |
| a token bucket that only writes refill | rejected by argument: a job with 32 workers would no longer outlast a cut of a few seconds |
| all writes wait in the client for a probe | rejected by argument: that keeps the backlog at the return |
| 10 new writes a second after the first second | run 1 below. That second's writes kept retrying for five, at 1,700 attempts/s. |
| **64 writes wait, after the first second** | chosen. A short outage, a closed loop of up to 64 and batch traffic lose nothing. |
| **1,024 for writes without a deadline within a minute** | added after [a review](../../reviews/version-6-client.md): a job with 300 workers lost 1,808 uploads in a cut of 3 s, and none with `6e95e61a`. The call queue refuses by the same rule. The runs below have deadlines of 5 s. |

The bound is for each client, so it does little for thousands of clients with a few writes a second each. Balancers and S3 clients have none.

## Results

[2 x 16 machines](../../measurements/full-size.md#follow-up-on-2-x-16-machines) were offered 155,000 requests/s, 70% of their capacity; 142,000 of those are reads. Site b was cut off for 12 s, and later killed for 6 s.
Each cell is in thousands, and lists its runs in order. Old and new builds alternated on two sets of machines. No answer was wrong.

| | `c05bcf98` | run 1 | 64 writes wait | the same until one succeeds (`8e81a8db`) |
|---|---|---|---|---|
| worst second of the failover | 60; 61; 58 | 88 | 76; 64 | 92; 71 |
| median goodput while the site is dark | 122; 114; 126 | 143 | 142; 142 | 142; 142 |
| **worst second of the return** | 15; 14; 16 | 85 | 128; 107 | 123; 105 |
| s until under 1% fail | 19; 21; 18 | 5 | 4; 5 | 5; 5 |
| median goodput while the site is killed | 107; 93; 108 | 144 | 145; 143 | 143; 142 |
| **worst second of the restart** | 26; 16; 30 | 64 | 115; 53 | 124; 74 |
| s until under 1% fail | 24; 22; 19 | 10 | 10; 14 | 9; 11 |
| failed requests, of which about 250 are writes during the outages | 3,238; 3,801; 2,846 | 704 | 328; 615 | 366; 368 |

Run 1 had the direct reads, the skipped site, the relief and the removal of failures. The next column adds the tokens, the probes and the priority of reads. No change was measured alone.
The second run of that column and the last column also have a bound of 4,096 reads, and other changes to the servers. One more pair of runs lost the results of two generators, and resembled the second runs of the first and third columns.

**A dip of one or two seconds remains** at the failover and at the return, and reads then wait for up to 2.6 s. After a restart, the stores got their leases 3 to 5 s after the election, probably while the directory verified its history.
`/readyz` failed for 8 s, the longest wait for the refill of the registers, which reads do not need. Neither was changed.

## Wrong guesses

- That refused uploads, retried at further gateways, caused the fall. They cost the generators CPU time and sockets, but the surviving site lost its reads to forwarding.
- That the handshakes at the return came from relays and volumes. Half of them went with the retries' registers: 78 a second on a machine in run 1, against 156.
- That the client's limit for all gateways falls at saturation. See [the follow-up](../../measurements/full-size.md#follow-up-on-2-x-16-machines).
