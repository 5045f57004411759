# State for idempotency keys, upload URLs and tus

## Problem

All three need a little state that any gateway can find and change atomically, for hours, at up to 50,000 uploads a second. It must survive the
loss of a node, and must not be a row per object in the directory.

| option | verdict |
|---|---|
| derive the ID from the key | an ID names a volume and a position, which only the writer knows |
| forward the upload to the key's owner | a second hop for every byte, and the owner's death needs agreement anyway |
| a primary and a backup | a paused primary gives two IDs |
| **Paxos per key on three nodes, chosen by hash** | built; the others were not |

## The protocol

The gateway stores the object first and then proposes its ID. A lock taken before the body would need a timeout, and a slow phone would outlast any. The price is
that a repeat crosses the link once more.

Two phases cost six calls per upload. An unused register therefore takes its value in one round if all three holders accept it, as in Fast Paxos.
With a majority instead of all three, the agreement test fails at once.

Holders keep their votes in memory, so a crash erases them. Deleting a duplicate is destructive, and three rules keep it safe:

- A restarted holder is silent for as long as an operation can last, so it never votes twice in one.
- Two gateways whose lists of nodes differ can have disjoint majorities, and each could lose to the other. If their proposals overlap, neither object is deleted.
- The ID of a deleted duplicate can remain on one holder. An ID that no majority has is returned only if it has no tombstone.

Without a majority, an upload with a key still succeeds. The Go client always sends one, and two dead nodes must not fail every retry of some uploads.

## Crashes of several holders

At first a holder saved its registers only at an orderly shutdown. After two crashes, or a power loss of a site, every unexpired signed URL took a second object.

| option | verdict |
|---|---|
| refuse a URL that is older than its holders' processes | the URL has no time of issue, and a power loss would void all unused ones |
| sync every vote | the Go client sends a key with every upload, which would wait for three more syncs |
| no vote without a sync | two full `data_dir`s would make every upload `unrecorded`, which is worse than a vote from memory |
| **log accepted values; a signed URL waits for the sync, for at most 0.3 s** | built, in place of the snapshot |

Promises are not logged, because the silence after a start already covers them.

## Resumable uploads

tusd was not tried: its handler is for `net/http`, and wants a lock per upload that a stalled request at another gateway would hold.

Chunks are expiring objects, so abandoned bytes need no collector. Each names its predecessor, which keeps the register small, and lets a stalled request and
the client's next one overlap without a lock: each extends its own chain, and the longer counts. The last request copies the chain into one object. An upload
of up to 16 MiB in one request is written once.

**Wrong guesses.**

- That a signed URL could name its tus upload. A second creation with another file of the same length would then continue the first one's bytes. Each creation
  now has its own register, and they compete for the URL's.
- That a client sends only the missing bytes. After a broken connection, about a whole further body crossed the test's proxy from Chromium, which probably repeats
  the `PATCH` by itself. The test now checks the offset at which the upload continues.

tus-js-client 4.3.1 completed a 4 MB upload in Node and in Chromium through a stall of two minutes and a change to the other site.

## Cost

The production mix ran at 800 requests/s on local clusters of 2 x 4 nodes, with and without a key on every upload. The machines were noisy, and the pairs ranged from a
gain to a loss of over 20%. On the two fastest, the CPU time per request in µs was:

| without keys | 944 | 973 | 975 | 887 | 915 | 918 |
|---|---|---|---|---|---|---|
| with keys | 1,005 | 964 | 1,004 | 950 | 1,005 | 1,039 |

That is about 6%, against a target of 3%. The upload p50 rose by 0.2 to 0.4 ms. The calls have since moved from control connections to those of reads, so that a gateway needs no
second connection to every node.

`BenchmarkFeatureCost` then compared all app features on one cluster; [the manual](../../../docs/use/uploads.md#cost) has the result. A first run on a shared machine was useless, and one of six on virtual
machines was discarded because its disk filled. A round varies by 10% even with the same requests, so only the mean of many says anything.
