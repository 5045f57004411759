# An upload that could get no volume waited without a limit

Status: fixed

**Found by** a model testing the core. Without a directory majority, expiring uploads had no response after 70 s. They filled the gateway's memory, so that uploads to open volumes failed too.

**Cause.** The appends of the gateway's other volumes counted as its progress.

**Fix.** The link's progress counts only if the upload's own pool has a volume.

**Test.** `TestOtherPoolsProgressDoesNotProlongAWaitForAVolume`.

**Cost.** An upload whose first volume takes over 5 s to allocate gets 503 on a busy gateway, as on an idle one.
