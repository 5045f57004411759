# A standby's node in `--url` took administrative requests

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** with a standby's node first in the list, `substitute-site` failed after 30 s each time, `audit` failed, and `status` said that uploads were refused.
- **Cause:** the client chose the first node that reached its own directory, and a standby reaches no other.
- **Fix:** a standby's node fails that probe, so the client uses it only if no other node passes.
- **Test:** `TestClientSendsNoRequestToAReplacedSite`.
- **Cost:** none.
