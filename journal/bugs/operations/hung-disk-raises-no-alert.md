# A hung disk raised no alert

Status: fixed

**Found by** a model testing the operator's tools. `status` listed one of a node's two disks as down, and no rule fired.

**Cause.** `HaystoreDiskFailed` looked only at write errors, and the directory exported the health of nodes alone.

**Fix.** The rule also fires for an operation that has been pending for 30 s. The directory exports `unhealthy_disks`, and `HaystoreDisksUnhealthy` covers its other verdicts, such as slowness.

**Test.** "a hung disk and a slow one are reported" in `deploy/alerts_test.yaml`, and `TestUnhealthyDisksOfHealthyNodesAreExported`.

**Cost.** None.
