# The nginx cache served a private object without a signature.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** after one read with `%73ignature=`, the bare ID answered 200.
- **Cause:** nginx and the gateway parse a query differently, and signed responses were cacheable.
- **Fix:** under `require_signed_urls`, signed responses are `private`.
- **Test:** `TestCDNStoresNoSignedResponse`.
- **Cost:** no shared cache stores those responses, even by their whole URL.
