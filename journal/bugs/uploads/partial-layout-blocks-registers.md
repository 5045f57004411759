# A layout that reached only some nodes blocked registers during a directory outage

Status: fixed

- **Found by** a model reading the registers' code, and then staged with paused nodes. The directory failed just after a new epoch, and keyed uploads got 503.
- **Cause:** a request raised a holder's epoch without giving it the layout. That holder then refused gateways of the earlier epoch, and could not redirect them.
- **Fix:** such a holder asks a random member for the layout every second.
- **Test:** `TestLayoutThatReachedOneNodeSpreadsWithoutTheDirectory`.
- **Cost:** a new call between nodes.
