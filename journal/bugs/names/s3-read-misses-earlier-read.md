# An S3 read can return an older value than an earlier read

Status: open

**Found by** a model reviewing the journal.

**How it showed.** An overwrite gets 503 as the link is cut. Its home site serves the new content, and the other site the old one, for as long as the cut lasts. No acknowledged write is missed.

**Cause.** A write is visible in its home group from its commit on, before the peer has it.

**Possible fix.** Let the home site answer 503 for a row or tombstone that the peer has not confirmed. Only the leader knows the confirmations of the last 5 s, so a member would ask it for any newer row, and a listing for its whole range. After an election during a cut, acknowledged keys of those 5 s would get 503 too, unless confirmations are committed before the acknowledgement, at the price of a second commit for each write.

**What failed.** Serving the old value in the home site does not work: the peer may have the new one, and only its confirmation be lost.

**Test.** `TestReadDoesNotMissWhatAnEarlierReadReturned` is expected to fail.
