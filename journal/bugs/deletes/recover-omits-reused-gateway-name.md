# `confirm-destroyed` of a gateway without a store also covered each later gateway of that name.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** the later gateway was down during a rebuild. `recover --since` recovered none of its five deletes, and exited with 0.
- **Cause:** the ID of the gateway's known disk came from its name alone, and a destruction is permanent.
- **Fix:** the ID includes a generation. The leader announces the first one that is not destroyed, and a restore uses the time of its backup. Clearing the flag instead would make members of different builds apply a command differently.
- **Test:** `TestStatusNamesAnAbsentGatewayWithTheNameOfADestroyedOne`.
- **Cost:** an announcement for each process of such a gateway. A leader of an older build takes a later generation for an absent disk, which keeps erasures `pending`.
