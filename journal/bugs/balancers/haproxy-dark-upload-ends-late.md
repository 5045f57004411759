# An upload through HAProxy outlasted its dark gateway by more than 10 s.

Status: fixed

- **Found by:** a model checking the known issues.
- **Symptom:** it ended after 19 s if its body continued during the outage.
- **Cause:** `tcp-ut` counts from the oldest unacknowledged byte, and not from the outage.
- **Fix:** four unanswered health checks end the upload, whatever it sends. A second hop within HAProxy turns that into 503.
- **Test:** `TestHAProxyEndsOnlyDeadUploads`.
- **Cost:** writes pass through HAProxy twice, as reads do.
