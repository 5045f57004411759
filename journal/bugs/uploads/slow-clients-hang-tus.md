# After congestion, complete uploads waited for unrelated slow clients.

Status: fixed

- **Found by** a model testing uploads.
- **Symptom:** tus requests had no response 45 s after the link was idle again.
- **Cause:** the limit of `clip_appends` rose only when another upload arrived.
- **Fix:** the limiter measures the delay itself while requests wait.
- **Test:** `TestWaitingUploadIsAdmittedOnceCongestionEnds`.
- **Cost:** none.
