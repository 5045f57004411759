# A wrong clock of the directory's leader hid a hedged duplicate from `erasure-status`.

Status: fixed

- **Found by:** a model testing the storage core.
- **Symptom:** an object's volume was sealed while the leader's clock was 15 minutes behind. The command said `erased`, although four disks had a duplicate.
- **Cause:** it searches the writer's volumes that were open within 10 minutes of the object's. The times of their creation and seal come from the leader's own clock.
- **First fix:** it also searched the writer's 16 previous and 16 next volumes, which still missed more distant ones.
- **Fix:** it searches the [linked volumes](../../decisions/gateway/last-attempt-wins.md), and reads no clock. For a volume from before cluster version 4 it searches all of the writer's.
- **Tests:** `TestStepOfTheLeadersClockHidesNoConcurrentVolume`, `TestObjectIsNotErasedWhileADeletedDuplicateRemains`.
- **Cost:** an absent holder of any searched volume keeps the object `pending`.
