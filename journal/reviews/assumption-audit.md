# What the code assumes, checked against the sources

This is a review by a model that wrote none of the code. It read the upload, sealing, lease, sync, job, read and
consensus paths against the promises, and the libraries' sources in the module cache. It is not a proof, and it did
not cover the client, the tools, the I/O scheduler, the index encoding or the detector.

## Bugs found by reading

Each of the first five had a test that failed before its fix.

| finding | cause | fix | test |
|---|---|---|---|
| Acknowledged needles were lost. With three originals rolled back and the fourth unreachable, a volume sealed at 100 needles was cut to 40 in both sites. | A failed repair starts seal recovery, so that a length which includes unacknowledged needles can fall. It accepted three restarted originals, and the repair fails exactly when the good copy is unreachable. | Restarted originals lower a final length only if neither site records a copy that may be complete. | `TestRolledBackOriginalsDoNotShortenASealedVolume` |
| Acknowledged needles were lost in the healthy site after the other site's whole directory was restored from a backup. | The restored directory issued a volume ID again. The new volume's final length merged into the earlier one's by minimum. | The receiver refuses a known ID with another record, which stops that site's uploads and deletes until it is rebuilt. | `TestReissuedVolumeIDIsRefused` |
| A volume without a final length was never repaired again once its last original was lost and the leader had changed. | The length to repair to came only from originals, and was kept only in memory. | Without testimony, repair copies in either site give it. | `TestUnsealedVolumeIsRepairedAfterItsLastOriginalIsLost` |
| A stripe whose rebuild needs a damaged deleted needle was never repaired. | The fallback to a rewrite waited for `CodeCorrupt`, which a job reports only if every holder answers. The dead holder never does. | Five failures in a row fall back too. | `TestStripeWhoseRebuildKeepsFailingIsRewritten` |
| After a 503 for a body above 256 KiB the connection was closed unannounced. | See fasthttp below. | The gateway sends `Connection: close`. | `TestSheddingALongBodyAnnouncesTheClose` |
| A hung disk blocked a graceful shutdown without limit. | A system call cannot be cancelled. | The node exits with an error 20 s after `shutdown_timeout`. | `TestShutdownTimeoutCountsFromTheEndOfTheContext`, which uses no real disk |

The first fix has a cost. If the only copy that reaches the final length is on a dead node, and the other three
originals have all restarted and are shorter, the volume is not repaired until that node returns or is removed.

## Libraries

| library | assumption | result |
|---|---|---|
| etcd raft 3.7.0 | Repeating `ReadIndex` with one token cannot confirm a later read with an earlier heartbeat. | Holds: heartbeats carry a position, not the token (`read_only.go`). |
| | A follower that is never ticked refuses votes until `ForgetLeader`. | Holds: `inLease` needs a known leader. The call is ignored only for lease-based reads. |
| | No committed entries arrive together with a snapshot, so proposals can be matched by order. | Holds (`nextCommittedEnts`). |
| Pebble 2.1.7 | A failed log sync stops the member. | Holds only because the logger's `Fatalf` panics: Pebble calls it and otherwise carries on (`db.go`). |
| | `Ingest` waits for overlapping memtables and is durable on return. | Holds with `DisableIngestAsFlushable` (`ingest.go`). |
| | A block property filter hides no tombstone after a cursor. | Holds: the property depends only on the key, every key within the iterator's bounds passes the filter, and a table without the property is read whole. |
| reedsolomon 1.14.2 | `ReconstructSome` with four flags writes only the required fragment, into the given buffer. | Holds: it reuses a zero-length slice of sufficient capacity. |
| fasthttp 1.80.0 | A truncated body is never taken for a complete one. | Holds for chunked bodies. A short body with a length ends in a bare `io.EOF`, which the gateway checks itself. |
| | Ambiguous framing and unread bodies cannot smuggle a request. | Holds: `TestAmbiguousFramingEndsTheConnection`, `TestIgnoredBodyIsNotParsedAsARequest`. |
| | A refusal by the `Expect` handler closes the connection. | Holds. |
| | A response header arrives in one `Write`, so fields can be inserted before its last line. | Holds with `WriteBufferSize` 1: `bufio` passes a longer write on whole. |
| | An unread body is skipped, or the close is announced. | **Mismatch.** Above 256 KiB it closes, and announces that only if the response body is not a stream. The gateway's always is. |
| roaring 2.30.0 | `Validate` accepts every union that the directory encodes. | Holds in the source and in `TestEveryUnionOfTombstonesValidates`. A false refusal would stop the sync and the leases. |
| | A validated bitmap cannot crash a member. | No failure in 289,103 executions of `FuzzValidateTombstones`. Validation is quadratic in a container's runs; only authenticated peers supply bitmaps. |
| CBOR 2.10.0 | Large arrays decode. | The default limit is 131,072 elements. RPC and the directory's state raise it. The remaining default decoders read small records, and route pages with the routes taken out. |
| crypto/tls (Go 1.26.8) | A read can be repeated after a timeout. | Holds for temporary network errors, and the raw socket's timeouts are `net.OpError`s. |
| | The switch to plaintext loses no buffered bytes. | Holds: the client waits for the server's last TLS record before it sends any. |

## System calls

Checked against the Linux manual pages, not against a kernel or a disk.

| call | assumption | result |
|---|---|---|
| `fdatasync` | It covers an append's new file size. | Documented. It does not cover a file's name, and the code syncs the directory after each rename and removal. |
| `fallocate` | Mode 0 reserves space and extends the file. | Documented. The builder truncates before it syncs. |
| `O_DIRECT` | `F_SETFL` can set it, and 4,096-byte alignment suffices. | The first is documented. Alignment depends on the file system and is not queried. Where the flag is refused, a job's read-back comes from the page cache. |
| `RWF_NOWAIT` | A short or zero result is not the end of the file. | Holds: each becomes a blocking read, which covers the bug in Linux 5.9 and 5.10. |
| `sendmsg` | A closed peer raises no signal. | Documented for `MSG_NOSIGNAL`. |
| `CLOCK_BOOTTIME` | It counts suspension. | Documented for the kernel's own suspension. Nothing is promised for a hypervisor that freezes the guest's clock. |
| `vmsplice` | The socket references the caller's pages, for no bounded time. | The manual promises no point at which they are free again, and the code assumes none: it never writes to a spliced page. |
| `MADV_DONTNEED` | Later writes go to new pages, and a socket keeps the old ones. | The first is documented for private anonymous memory. The second follows from page reference counts; `TestSplicedPagesKeepTheirBytesWhileTheRingIsReused` checks it on the running kernel. It fails on locked memory, and the cache then uses ordinary buffers. |
| `splice` | It does not block, and a closed peer does no harm. | `SPLICE_F_NONBLOCK` covers the pipe and `O_NONBLOCK` the socket. It has no `MSG_NOSIGNAL`, but Go ignores `SIGPIPE` for descriptors above 2. |
| `SIOCOUTQ` | Zero means that no spliced page is referenced. | **Not on loopback,** where the receiver's queue holds acknowledged pages. Only the memory bound depends on it. |
| `MADV_COLLAPSE` | It needs a resident page in each range, and has no lasting effect. | Documented. It may compact memory, so only background work uses it. |

## The narrowed consensus simulation

The simulation had stopped wiping a member of a group of three while another was recovering, because five such
schedules did not converge. That case lies outside what is promised: a restarted member of three needs reports from
both others, the wiped member's ID never reports again, and to go on without it could lose a committed entry. Stopping
is right, and [the manual](../../docs/design/consensus.md) says so.

Leaving the schedules out also left their safety unchecked, so they are back, along with all other wipes in groups of
three. Convergence is waived only if such a wipe happened and a surviving voter ends in recovery or below its floor.
Of 60,000 schedules none violated safety, 1,216 groups of three stopped in that way, and all others converged.

Five members stop in the same way if two disks are lost and a third member restarts before either is replaced. The
simulation damages one disk at a time, so it does not reach that case.

## Left as it is

- Three originals that are rolled back while their volume is still open, with the fourth unreachable, give a final
  length that is too short. That follows from the rule "longest of at least three".
- A directory that is rolled back as a whole is noticed only when it issues a volume ID again. It may serve deleted
  objects until it is rebuilt.
- A needle that is damaged in every copy of both sites fails each job on its volume, until it is deleted.
- The parts of a large upload keep their space if its gateway dies before the manifest is written.
- A store remembers about 50 bytes for each copy that it has created since its start. Forgetting one would turn its
  testimony into an authoritative zero, which is a worse risk than 50 MB for a million copies.
