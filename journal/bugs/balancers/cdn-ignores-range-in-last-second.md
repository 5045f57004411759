# In an expiring object's last second, the nginx cache ignored ranges and conditions

Status: fixed

**Found by** a model checking recorded requests: a miss got 200 instead of 206, 304 or 412.

**Cause.** nginx applies them only to a response that it may store, and that one has `max-age=0`.

**Fix.** The gateway sends `X-Accel-Expires` before `Cache-Control`, so that nginx 1.22 obeys only the former. It still ends with that second.

**Test.** A case of `TestCDNAnswersUnusualRequests`, on real processes.

**Cost.** None.
