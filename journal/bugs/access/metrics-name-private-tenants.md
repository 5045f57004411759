# `/metrics` names private tenants without a token

Status: fixed

- **Found by:** a model reviewing the journal. With default settings, any client could read each tenant's name and traffic.
- **Cause:** the clients' listener serves the metrics unless `admin_listen` is set.
- **Fix:** the series with a tenant label need an admin token or `admin_listen`.
- **Test:** `TestMetricsNameTenantsOnlyToOperators`.
