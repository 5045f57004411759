# One paused store filled a relay and stalled every clip behind it

Status: fixed

**Found by** a model testing storage. With a store of the other site paused, 12 concurrent clips took up to 42 s, and some failed.

**Cause.** A relay frees a record when both stores confirm it, and one volume could take all of its memory. The writer never hedged a record that the relay had not taken, and a refused record
paused the whole queue to that relay. When the volume finally failed, its stall counted against the wait for a new one.

**Fix.** Beyond its first record, a volume leaves as much relay memory free as it holds. A volume that waits for its own stores pauses only itself. The writer hedges the undelivered records of a
stalled volume, and times the wait for a volume from the end of the last attempt.

**Test.** `TestStalledVolumeLeavesMemoryAtItsRelayAndStores`, `TestAppendsThatTheRelayRefusesBehindAPausedStoreAreHedged`, `TestAppendWaitsForANewVolumeAfterAStallEndsInAFailure`.

**Cost.** Below about 340 MiB of `upload_memory`, one volume has fewer clips in flight.
