# A rebuilt directory that heard first from an empty node declared the site's registers lost

Status: narrowed

- **Found by** a model testing the fixes of uploads. One of five nodes had lost `data_dir`, and started 15 s before the others. Half of all new keys and unused signed paths then got 503.
- **Cause:** [the record of a lost site](../uploads/registers-lost-with-their-holders.md) was written with the first layout. The intact nodes took that layout for newer than theirs, and nothing withdrew the record.
- **Fix:** the directory knows its earlier nodes from their imported disks, and plans no first layout until most nodes have reported. It stops waiting ten minutes after the second report, since two nodes can take uploads. It waits one minute if as many nodes have reported as are missing, which is how a site with new names looks. Empty nodes use no epoch 0 meanwhile.
- **Tried:** merging the earlier layout of a node that returns within 10 minutes (440f395). A model testing it found three worse bugs, so it was undone. A returning node answered from its earlier layout until the merge, which gave second objects and 404s. An outdated layout withdrew a true loss. One returning node of seven stopped the site's registers.
- **What remains:** two empty nodes that outlast that wait without any intact one. The directory has then seen exactly what it sees in a site that is being rebuilt. The answer is 503, also after the intact nodes have returned. Without a timeout, a site that is rebuilt with fewer nodes would refuse all its registers for good.
- **Tests:** `TestRegistersSurviveARebuildThatStartsWithAnEmptyNode`, `TestRebuiltDirectoryWaitsForMostOfItsEarlierNodes`, `TestIntactNodesThatAreOverAMinuteLateKeepTheirRegisters`. `TestIntactNodesThatFollowTwoEmptyOnesKeepTheirRegisters` is expected to fail.
- **Cost:** a site that is rebuilt with new names, or with half of its nodes, refuses all its registers for the first minute, and for ten if fewer nodes report than are missing. One script against the merge uploads in that minute, and needs a longer wait.
