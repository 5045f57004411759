# In a full site, a compacted stripe kept its old fragments if a holder was lost before their removal

Status: fixed

- **Found by** a model testing the compaction into partial stripes.
- **Symptom:** in a full site, a holder died within `removal_delay` of the compaction of six stripes, and was removed. Each volume of which it had a new data fragment kept five old and five new fragments. At 2.7 times `erase_deadline`, 20 to 24 of 36 deleted objects were on running disks, and no job ran. No object is lost. It ends once a machine outside the stripe has space for the repair. The release `45d35b1d` has it too.
- **Cause:** `isReplacedByPartialStripe` needs all four new data fragments, because the removal proof takes the held needles from them. The new stripe's repair waits for space, and has no fallback, since that stripe has no garbage. `listPatchableShards` purges only the layout's stripe.
- **Fix:** in that state the repair has the fallbacks of a due compaction, down to a partial stripe in the holders' reserves. The result has all data fragments, so the unchanged removal proof releases both earlier stripes. In the finder's scenario, no deleted object was on a disk 19 s after the deletes.
- **Not tried:** letting a parity witness report the needles of the absent data fragment. The removal would then rely on a decode that nothing has run.
- **Cost:** one more rewrite of the volume, and room for a third fragment in each holder's reserve while it runs.
- **Limit:** an earlier stripe with more fragments than the new one still waits for the repair, because its removal would reduce the redundancy.
- **Test:** `TestCompactedStripeThatLosesADataFragmentErasesTheOldStripe`.
