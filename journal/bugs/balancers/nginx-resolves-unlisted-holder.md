# With a resolver, nginx waited for DNS if a holder was not listed

Status: fixed

- **Found by:** a model reading `nginx.conf`. With a silent name server, the read waited for the whole `resolver_timeout`.
- **Cause:** nginx resolves `NAME.invalid` if no upstream has that name and the `http` block has a `resolver`.
- **Fix:** `resolver_timeout` is 10 ms, after which any gateway serves the read.
- **Cost:** none.
- **Test:** `TestNginxDoesNotWaitForTheAddressOfAnUnlistedHolder`.
