# Requests without a token took a node to 2.5 times its memory limit.

Status: fixed

- **Found by** a model testing the gateway.
- **Symptom:** 800 idle connections, each after one GET with 15,000 query arguments, held 1.2 MiB each.
- **Cause:** fasthttp allocates about 75 bytes for each argument, field, cookie or trailer field, also of an incomplete header, and keeps the arrays with the connection and in its pool.
- **Fix:** more than 256 fields or arguments get 431. The arrays of a large, refused or incomplete header or trailer are dropped before the connection waits. Closing the connection would not do, since the pool hands the arrays to another. The same check refuses an ambiguous `Transfer-Encoding` on every path.
- **Test:** `TestConnectionsRetainNoParsedFields`, `TestFieldsAndQueryArgumentsAreLimited`, `TestBodyWithIdentityEncodingIsNotParsedAsARequest`.
- **Cost:** one more scan of each header, and new arrays after every 32 KiB of headers on average; not measured.
