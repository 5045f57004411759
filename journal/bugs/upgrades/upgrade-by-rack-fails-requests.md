# Under cluster version 2, a whole rack was approved for a restart

Status: fixed

- **Found by** a model testing the operator's tools. During an upgrade by `admin restart --all`, 48 of 410 tus requests got 503.
- **Cause:** the directory refused a rack only if one of its nodes had reported its registers, which none does under version 2. A leader of the previous release has no such check.
- **Fix:** without a layout the directory refuses any rack of several nodes, and before version 3 so does the command line.
- **Tests:** `TestRackIsRefusedWithoutALayoutAndReports`, `TestRackOfThePreviousReleaseIsRefused`.
- **Cost:** each check of a rack also fetches the status.
