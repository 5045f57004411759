# `admin restart` outlasted `--timeout` if a child of its program hung

Status: fixed

**Found by** a model testing the operator's commands.

**Cause.** It waited for the program's output to close, which the child kept open.

**Fix.** It waits for one more second at most. The child is not killed: a process group of its own would keep `ssh` from asking for a password.

**Test.** `TestRestartEndsAlthoughAChildOfItsProgramHangs`.

**Cost.** None.
