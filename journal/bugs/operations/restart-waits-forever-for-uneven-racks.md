# `admin restart --all` waits without end in a site with uneven racks

Status: fixed

- **Found by:** a model testing the operator's tools, with racks of 3, 3 and 1 nodes.
- **Cause:** each stripe then has three fragments in one rack. The check asked for a sequential restart only because of registers or voters.
- **Fix:** it also does so if a safe volume would be unreadable without the rack, and can be spread no further.
- **Test:** `TestRackWithHalfOfAStripeRestartsSequentially`.
