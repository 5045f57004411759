# A wrong clock of the directory's leader hid a hedged duplicate from `erasure-status`.

Status: narrowed

- **Found by:** a model testing the storage core.
- **Symptom:** an object's volume was sealed while the leader's clock was 15 minutes behind. The command said `erased`, although four disks had a duplicate.
- **Cause:** it searches the writer's volumes that were open within 10 minutes of the object's. The times of their creation and seal come from the leader's own clock.
- **Fix:** it also searches the writer's 16 previous and 16 next volumes, whatever their times. A seal that is dated over 10 minutes before its creation excludes no volume.
- **Rejected:** the site's time for creations and seals, because the leader compares both with its own clock to seal, convert and clamp them. A search of all of a writer's volumes, because it [can time out](bug-restore-erasure-searches-all-volumes.md).
- **Open:** such a clock can still hide a duplicate in a more distant volume. That duplicate is deleted, and is erased within `erase_deadline`.
- **Test:** `TestStepOfTheLeadersClockHidesNoConcurrentVolume`, whose last step is expected to fail.
- **Cost:** up to 32 further volumes in each search. An absent holder of one keeps the object `pending`.
