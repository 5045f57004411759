# A rolled-back or replaced site behind a cut link answered 404 for IDs whose key it lacked.

Status: fixed

- **Found by** a model reproducing the documented exceptions on real processes.
- **Symptom:** An acknowledged object answered 404 in site a after that site had started from old disks.
- **Cause:** A gateway took one directory's list of keys as proof that a key does not exist.
- **Fix:** It asks both directories at once, and the proof needs both answers. A key that either supplies is used without waiting for the other.
- **Test:** `TestOneDirectoryCannotProveAKeyUnknown`.
- **Cost:** While either directory is unreachable, an ID under an unknown key gets 503 instead of 404, and so does an upload URL with a wrong signature. Otherwise those refusals take a round trip.
