# `--fallback-url` was ignored with a cluster file

Status: fixed

- **Found by:** a model reading the CLI.
- **Cause:** only `--url` used the flag.
- **Fix:** without `--url` it is an error.
- **Cost:** such a command must drop the flag.
- **Test:** `TestFallbackURLIsRefusedWithAClusterFile`.
