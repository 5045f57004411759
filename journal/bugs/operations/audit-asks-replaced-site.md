# `admin audit` asked a replaced site, and passed although the substitute was empty

Status: fixed

- **Found by:** a model testing the operator's tools. Site b was cut off and substituted, and `--fallback-url` still named one of its nodes. With the same flags, a later `substitute-site a` made the replaced site the survivor, and filled the standby with its stale state.
- **Cause:** the client prefers a site's own nodes, and only `status` compared generations.
- **Fix:** a client with several URLs first asks their nodes for the generations, and sends the highest with each request. A node refuses what would reach an older one, and the client tries the next.
- **Cost:** one more round trip for each command, and 2 s if a listed node is silent while no node of the other site answers. A client that reaches only the replaced site cannot tell, and nodes of an earlier release ignore the header.
- **Test:** `TestClientSendsNoRequestToAReplacedSite`.
