# An S3 read can return an older value than an earlier read

Status: narrowed

**Found by** a model reviewing the journal.

**How it showed.** An overwrite gets 503 as the link is cut. Its home site serves the new content, and the other site the old one, for as long as the cut lasts. Without a fault, the two differed while the write crossed the link. No acknowledged write is missed.

**Cause.** A write is visible in its home group from its commit on, before the peer has it.

**Fix.** A read that has seen an unconfirmed row or tombstone waits for the peer's confirmation. A member asks its leader if the row is newer than the trimmed outbox, and for each listing. The wait ends when the link is down, unless [the peer is electing a leader](s3-read-regresses-during-election.md). So the bug remains during a cut, or a longer outage of one group.

**Why it remains.** Take the last message of a write between the sites. Its sender cannot tell whether a cut has dropped it, and must answer alike in both cases. If both sites answer in both cases, they agree on the value that they would have given without that message, and by induction on the old value. But the write can be acknowledged. So some cut makes one site refuse the key, and that site cannot tell the cut from the loss of the other.

**What failed.** A build refused such reads. With 16 keys being overwritten, the loss of one site left 4 acknowledged keys and the bucket's listing at 503 in the survivor, which only the other site can end. That breaks P4 at every outage under load, so it was dropped.

**Cost.** A read of a key, or a listing of a prefix, with a write in flight waits for up to a round trip between the sites, and for up to 1.5 s as a cut begins.

**Tests.** `TestEveryMemberWithholdsOnlyUnconfirmedWritesUntilTheLinkIsDown`; `TestReadDoesNotMissWhatAnEarlierReadReturned` is expected to fail.
