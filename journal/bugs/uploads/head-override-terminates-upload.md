# `HEAD` with `X-HTTP-Method-Override: DELETE` terminated a tus upload

Status: fixed

**Found by** a model reviewing the product.

**Cause.** The header replaced any method, so a request that proxies treat as safe could change state.

**Fix.** Only `POST` takes it.

**Test.** `TestHeadIgnoresAMethodOverride`, whose first assertion failed without the fix.
