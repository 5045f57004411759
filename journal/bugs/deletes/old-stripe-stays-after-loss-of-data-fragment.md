# In a full site, a compacted stripe keeps its old fragments if a holder is lost before their removal

Status: open

- **Found by** a model testing the compaction into partial stripes.
- **Symptom:** in a full site, a holder died within `removal_delay` of the compaction of six stripes, and was removed. Each volume of which it had a new data fragment kept five old and five new fragments. At 2.7 times `erase_deadline`, 20 to 24 of 36 deleted objects were on running disks, and no job ran. No object is lost. It ends once a machine outside the stripe has space for the repair. The release `45d35b1d` has it too.
- **Cause:** `isReplacedByPartialStripe` needs all four new data fragments, because the removal proof takes the held needles from them. The new stripe's repair waits for space, and has no fallback, since that stripe has no garbage. `listPatchableShards` purges only the layout's stripe.
- **Left to try:** no fix has been attempted.
  - Let `planCriticalRepair` also plan a partial stripe if superseded fragments remain and a data fragment is absent. That needs room for a third copy in the reserves.
  - Let a parity witness report the needles of the absent data fragment from its four indexes.
- **Test:** `TestCompactedStripeThatLosesADataFragmentErasesTheOldStripe` is expected to fail.
