# `status` did not warn of a directory member's expiring certificate.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** the warnings named only nodes.
- **Cause:** only heartbeats carried the expiry.
- **Fix:** the leader asks the live voters for each status.
- **Test:** `TestStatusWarnsOfAMembersExpiringCertificate`.
- **Cost:** the call `GetMemberWarning`. A stalled member delays a status by up to 200 ms.
