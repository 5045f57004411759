# nginx ran out of ports at about 470 requests a second for each gateway.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** it logged `EADDRNOTAVAIL`, and uploads got 503.
- **Cause:** nginx asked for persistent connections and then closed them, which held each port for a minute.
- **Fix:** it sends `Connection: close`. That alone still let it close first in 4% of the requests, so the gateway sends its FIN with the last byte. Persistent connections would hide a dark gateway from the connect timeout.
- **Test:** `TestNginxHoldsNoPortAfterARequest`.
- **Cost:** one system call for each request with `Connection: close`.
