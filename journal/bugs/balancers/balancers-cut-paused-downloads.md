# The balancers truncated paused downloads.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** nginx did after a pause of 70 s, and HAProxy after 135 s.
- **Cause:** their timeouts for clients were shorter than the gateway's hour.
- **Fix:** they are an hour.
- **Test:** `TestBalancersLetADownloadPauseForAnHour` checks the settings, and the finder's script pauses for 135 s.
- **Cost:** a client that stops reading holds its connection for an hour.
