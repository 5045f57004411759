# The clients' `HAYSTORE_URL` replaced a node's `url`

Status: fixed

**Found by** a model reviewing the product.

**Cause.** Every setting gets its variable from its key, and the manual tells operators to export that one.

**Fix.** The setting's variable is `HAYSTORE_NODE_URL`. Renaming the clients' would have broken more scripts.

**Test.** `TestClientsURLVariableIsNoSetting`, whose first assertion failed without the fix.
