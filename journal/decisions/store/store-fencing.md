# What a fenced original testifies

## Problem

One authoritative count seals a volume, so a count that is too low loses acknowledged needles. A fence is also most
needed when a disk hangs, and can race with a sync, with the creation of the file and with its removal.

## Options

| count | objection |
|---|---|
| the file's length, after the sync in flight | never answers on a hung disk; wrong if the file was truncated or replaced under the process |
| the durable length plus the batch in flight | safe, but seals needles that may never reach a disk, so no repair could complete the volume |
| **what the process has acknowledged** | chosen |

The fence and the acknowledgement take the same mutex, which is never held during I/O. A batch whose sync returns after
the fence stays in the file but is never acknowledged, so a copy may be longer than its testimony. These options were
compared by argument; `fence_test.go` has a test for each race.

## Cases

| state | answer |
|---|---|
| the named process; copy not created, or being created | authoritative 0, and the creation fails |
| the named process; copy open or closed | authoritative, the acknowledged count |
| the named process; copy removed or damaged since | none: the count is true, but its last needles may exist nowhere else |
| another process; original file present | restarted, the intact length; waits for the mount |
| another process; file absent, unreadable, a repair copy, or on a cloned disk | none |

The trap is the third row: without a record of the removed copy it looks like the first, and "authoritative 0" would
seal the volume empty. So the process keeps an entry for every copy ID that it has created, fenced or removed. The same
table stops a late `OpenAppend` or a paused job from creating a file after its removal order was acknowledged. It grows
by one small entry per copy until the process ends.

A virtual machine that is rolled back together with its memory keeps its process ID and would testify a stale count as
authoritative. Nothing in the process can detect that.
