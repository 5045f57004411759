# A rebuilt directory that hears first from an empty node declares the site's registers lost

Status: open

- **Found by** a model testing the fixes of uploads. One of five nodes had lost `data_dir`, and started 15 s before the others. Half of all new keys and unused signed paths then got 503.
- **Cause:** [the record of a lost site](bug-registers-lost-with-their-holders.md) was written with the first layout. The intact nodes took that layout for newer than theirs, and nothing withdrew the record.
- **Tried:** merging the earlier layout of a node that returns within 10 minutes (440f395). A model testing it found three worse bugs, so it was undone. A returning node answered from its earlier layout until the merge, which gave second objects and 404s. An outdated layout withdrew a true loss. One returning node of seven stopped the site's registers.
- **Left to try:** merging only once all but one of the earlier members have reported, while they refuse requests. Delaying the first layout would prolong epoch 0, in which each site knows only its own keys.
- **Test:** `TestRegistersSurviveARebuildThatStartsWithAnEmptyNode` is expected to fail.
- **Cost:** none.
