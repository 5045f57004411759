# A gateway of cluster version 1 answers 404 for the ID of an expiring object

Status: closed. What remained needs a running cluster or process of version 1 or 2, which [version 4 does not support](../../decisions/system/old-versions.md). Its expected-to-fail test is deleted.

**Found by** a model testing the documented exceptions. A node that had missed the upgrade was started with the build `973e8bc`.

**Cause.** That build takes an ID of an unknown format for a malformed one.

**Why no fix exists.** It answers from the ID alone, without a call to any newer process. Neither that binary nor the IDs that are already issued can change. The directory refuses
the node, so its `/readyz` is 503 and a load balancer with health checks avoids it.

**Test.** Expected to fail: `TestVersion1GatewayDoesNotDenyANewerID`.
