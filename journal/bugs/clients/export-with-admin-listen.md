# `admin export` failed with `admin_listen`

Status: fixed

**Found by** a model testing the operator's commands.

**Cause.** It listed and downloaded through one URL, and each listener served only one of the two.

**Fix.** The admin listener redirects a read of an object to its node's gateway.

**Test.** `TestSeparateAdminListenerWithAPrivateAuthority`.

**Cost.** One redirect for each exported object. With `require_signed_urls`, the admin URL must have the host name of the gateway's `url`, or the redirect drops the token.
