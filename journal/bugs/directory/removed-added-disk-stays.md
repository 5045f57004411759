# A dead disk from `add-disk` raised an alarm that no command cleared

Status: fixed

**Found by** a model testing the operator's commands. The node had restarted before `remove-disk`.

**Cause.** The store removed a path from `disks.json` only while that disk was open.

**Fix.** `remove-disk` with the refused path removes it too.

**Test.** `TestAddedDiskThatNoLongerOpensCanBeForgotten`.

**Cost.** One field in a message, under cluster version 3. The path and the ID each need their own `remove-disk`.
