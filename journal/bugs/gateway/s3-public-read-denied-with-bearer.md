# A public S3 object answered 404 to a request with a bearer token

Status: fixed

**Found by** a model testing outside clients, some of which add a session token to every request.

**Cause.** A bearer token selected the native API, whatever the path.

**Fix.** The path selects the API. S3 treats such a request as anonymous.

**Cost.** A mistyped native path with a token costs a lookup of the bucket.

**Test.** `TestBearerTokenDoesNotSelectTheAPI`.
