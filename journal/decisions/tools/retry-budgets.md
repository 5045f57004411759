# Retry budgets of the client and the balancers

**Problem.** In an overload the Go client sent up to 8 attempts for each call, and both balancers repeated every refused read in the other site, which is usually as busy.

| option | result |
|---|---|
| a budget for all retries | rejected by argument: when a site goes dark, every read needs its retry |
| HAProxy's `disable-l7-retry` while the other site answers many 503s | rejected by argument: reads of one lost object would end the retries of all others |
| nginx's `limit_conn` on the retry | rejected by argument: slow downloads would hold the budget during a failover |
| a budget only for refusals for load | chosen. The client knows them by the error code, and the balancers by a header. |

HAProxy's `retry-on` sees only the status, so the inner hop changes a refusal beyond the budget to 529, and the frontend changes it back. nginx has no ratio of two rates, so its budget is absolute.

Batch calls have no budget, because a backfill is meant to wait. Their attempts start over whenever another call was answered, so a dead cluster still ends them.

The tests count the retries. What the budgets gain in goodput was not measured by itself.
