# A tus request got `100 Continue` before a refusal that needed no body.

Status: fixed

**Found by** two models, testing uploads and the public interfaces.

**How it showed.** A `PATCH` with a wrong offset was told to send its body, and then got 409.

**Cause.** The check before the body skipped tus requests.

**Fix.** It makes the same checks as the handler.

**Tests.** `TestTusRefusalReplacesContinue`.

**Cost.** A `PATCH` with `Expect: 100-continue` reads its register twice.
