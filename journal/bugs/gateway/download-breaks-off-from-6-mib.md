# The download of an unreadable object of 6 to 16 MiB is reset instead of refused

Status: open

**Found by** a model comparing the promises of two releases. No wrong byte is sent, and the client can resume with `Range`.

**Cause.** Such an object used to be verified whole before the header. It is now read in [shared segments](../../decisions/gateway/shared-segments.md), and a failure in a later one follows the status.

**Fix.** None; no fix was built. Verifying it first would undo that design: each player would cost up to 16 MiB of reads and memory before its first byte.

**Cost.** None.

**Test.** `TestUnreadableEndOfAnObjectOfOneNeedleGetsAStatus`, expected to fail.
