# One replaced node and one slow node freed a used signed path

Status: fixed

- **Found by** a model checking recorded histories. The third holder had missed the value during a restart.
- **Cause:** the replaced holder answered "empty", and nothing refilled it.
- **Fix:** a holder with a new log abstains, and the others transfer their values to it.
- **Tests:** `TestHolderWithANewLogAbstainsUntilItIsRefilled`.
- **Cost:** 503 while the only holder with the value is silent.
