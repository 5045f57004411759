# Adding or replacing nodes forgot registers

Status: fixed

- **Found by** a model reproducing the known issues. After two nodes joined, 15 of 40 used paths took another object; after five, 9 of 40 tus uploads gave 404.
- **Cause:** holders followed the current list of nodes, nothing moved their values, and a new or wiped holder answered "empty".
- **Fix:** the directory keeps a [layout with epochs](../../../docs/design/registers.md#layout), and holders transfer their values. A member is a log, so a wiped node abstains. The one-round path for unused registers had to go: its shared ballot has no order across epochs.
- **Tests:** `TestValuesSurviveTheReplacementOfAllNodes`, `TestHolderWithANewLogAbstainsUntilItIsRefilled`, `TestNoChangeIsLostWhileNodesJoinLeaveAndLosePower`, `TestRegistersOfVersion2SurviveARollbackAndTheUpgrade`.
- **Cost:** a command, two calls and new log records under cluster version 3. Each node calls the leader once more per second. A key takes six calls instead of three.
