# With the manual's options, tus-js-client dropped its upload after one 503

Status: fixed

- **Found by** a model checking recorded histories. After a cut of 2.5 s, the client asked its expired signed path for a new upload, and gave up.
- **Cause:** that client starts anew after any error status of a `HEAD` but 423.
- **Fix:** the manual's options retry such a `HEAD`. Applications must copy them. Answering 423 instead would miss a load balancer's own 503, and change the response for all other clients.
- **Test:** `TestTusJSClientKeepsItsUploadAfterA503ToAHead`.
- **Cost:** none.
