# A rebuilt directory that heard first from an empty node declared the site's registers lost

Status: fixed

- **Found by** a model testing the fixes of uploads. One of five nodes had lost `data_dir`, and started 15 s before the others. Half of all new keys and unused signed paths then got 503.
- **Cause:** [the record of a lost site](bug-registers-lost-with-their-holders.md) was written with the first layout. The intact nodes took that layout for newer than theirs, and nothing withdrew the record.
- **Fix:** for 10 minutes after the rebuild, the directory asks a node with an earlier layout for it, and puts its epochs in place of the record. The earlier members then transfer their values, or are found to be lost one by one. Delaying the first layout was rejected: it would prolong epoch 0, in which each site knows only its own keys.
- **Limit:** the record stays, and gives 503, if the first intact node arrives after those 10 minutes, when members count as removed anyway, or in the moment before the first layout's epoch 0 is retired.
- **Tests:** `TestRegistersSurviveARebuildThatStartsWithAnEmptyNode`, `TestMergedLayoutKeepsTheLossOfTwoLogs`.
- **Cost:** after the merge, registers wait for a majority of their earlier holders, as they do if an intact node starts first. No format changes.
