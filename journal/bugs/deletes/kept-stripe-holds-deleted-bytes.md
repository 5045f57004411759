# A stripe that stays after `accept-loss` keeps deleted bytes

Status: open

- **Found by** the model that wrote [the fix that keeps it](../directory/accept-loss-removes-decodable-stripe.md).
- **Symptom:** five fragments stayed for a needle whose loss was accepted. At twice `erase_deadline`, 10 of 13 deleted objects were on running disks. `erasure-status` said `pending` for all 13 throughout, with the parity holders down and with corrupt parity. `status` did not name the lost object.
- **Cause:** a retired fragment is removed and never purged, and the removal proof keeps these.
- **Done:** a warning in `status` names the needle and the holders, for up to 20 volumes. Deleting the lost object ends the wait. The directory knows only the volume and sequence of its ID.
- **Why a purge is no fix while the parity is absent:** the decode needs the other data fragments' bytes at the needle's offsets, which may be those of deleted needles. Only the lost fragment and the parity have those offsets. So any purge may lose an acknowledged object, and keeping data comes first.
- **Two options for a stripe whose holders all answer** were rejected from reading the code, and not built. Each can remove a byte that may still decode the needle.
  - *Remove the stripe once a decode has failed with every fragment present.* A read error or a wrong byte can come from a cable, a controller or memory, and end with its replacement. A disk that is not in the record can also return with an intact copy of the corrupt fragment. No number of failures excludes either.
  - *Purge only the needles at other offsets.* The directory knows no offsets, and `PurgeShard` cannot name a needle to protect, so this needs a change of the protocol. The offsets would come from the parity, which may be the corrupt part. Deleted needles at the same offsets would still outlast the deadline.
- **Test:** `TestStripeThatMayDecodeAnAcceptedLossKeepsTheEraseDeadline` is expected to fail.
