# An attribute at the start of a token file's line is a token with all scopes

Status: fixed

- **Found by:** a model testing tenants and access. An empty variable in a template, or a wrapped line, left `scopes=upload,read` at the start of a line. `Bearer scopes=upload,read` then deleted objects.
- **Cause:** the parser took any first word of 16 characters for a token.
- **Fix:** such a line is an error, in the admin token file and the URL secret file too. A reload also drops the token of the line before it, which may have lost its restrictions.
- **Cost:** after an empty variable, an innocent preceding token is refused until the file is corrected.
- **Test:** `TestAttributeAtTheStartOfALineIsNoToken`.
