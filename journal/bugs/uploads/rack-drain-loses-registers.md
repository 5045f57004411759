# A drain that left two nodes released a majority of some registers' holders

Status: fixed

- **Found by** a model testing the register fixes. Two of a site's four nodes were drained with `--wait` and removed. Then 7 of 30 tus uploads gave 404, and 5 of 30 keys got a second ID.
- **Cause:** with fewer than three other nodes, every draining node stayed a member, so none transferred its values.
- **Fix:** only as many stay as make three members.
- **Test:** `TestRegistersSurviveADrainThatLeavesTwoNodes`.
- **Cost:** none.
