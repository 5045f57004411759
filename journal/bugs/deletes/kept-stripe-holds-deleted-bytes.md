# A stripe that stays after `accept-loss` keeps deleted bytes

Status: open

- **Found by** the model that wrote [the fix that keeps it](../directory/accept-loss-removes-decodable-stripe.md).
- **Symptom:** five fragments stayed for a needle whose loss was accepted. At twice `erase_deadline`, 10 of 13 deleted objects were on running disks. `erasure-status` said `pending` for all 13 throughout, with the parity holders down and with corrupt parity. `status` did not name the lost object.
- **Cause:** a retired fragment is removed and never purged, and the removal proof keeps these.
- **Done:** a warning in `status` names the needle and the holders, for up to 20 volumes. Deleting the lost object ends the wait. The directory knows only the volume and sequence of its ID.
- **Why a purge is no fix while the parity is absent:** the decode needs the other data fragments' bytes at the needle's offsets, which may be those of deleted needles. Only the lost fragment and the parity have those offsets. So any purge may lose an acknowledged object, and keeping data comes first.
- **Left to try,** for a stripe whose holders all answer: remove it once a decode has failed with every fragment present, or purge the needles at other offsets. Neither was attempted. A read error can be transient, so the first needs more evidence than one failure.
- **Test:** `TestStripeThatMayDecodeAnAcceptedLossKeepsTheEraseDeadline` is expected to fail.
