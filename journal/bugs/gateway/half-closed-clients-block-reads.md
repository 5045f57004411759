# Pipelining or half-closed clients made an idle gateway refuse other reads.

Status: fixed

- **Found by** a model testing the gateway.
- **Symptom:** `503 overloaded` for most reads of other clients, with the CPU idle. A half-closed client that read nothing could also keep its connection without end.
- **Cause:** the age of a pipelined request, which includes the time its client took for earlier responses, counted as delay of the CPU. `IsClientGone` wrote without a deadline and waited up to 0.8 s for an acknowledgement while the request held a `cpu` permit.
- **Fix:** a request's age counts from the end of the previous response. `IsClientGone` sends no probe while earlier bytes are unacknowledged, since a closed socket answers those with a reset too. Admission releases its permit before a probe.
- **Test:** `TestInputAgeExcludesTheWaitForEarlierResponses`, `TestHangupProbeDoesNotWaitForAClientThatReadsNothing`.
- **Cost:** a half-closed client may queue twice.
