# `status` showed names as `UNAVAILABLE` although only the leader's table had stopped

Status: fixed

**Found by** a model testing the fixes of cluster version 5.

**How it showed.** The other two members served every S3 request.

**Cause.** The site's status had the table of the directory's leader. Only the warnings came from another member if that table was empty or stopped.

**Fix.** The status comes from the same member as the warnings, which still name the stopped one.

**Cost.** None.

**Test.** `TestSiteStatusDescribesTheGroupIfOnlyTheLeadersTableHasStopped`.
