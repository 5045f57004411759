# A starting gateway answered 404 for live tus uploads

Status: fixed

- **Found by** a model reviewing final answers, with over 8,192 volumes and no saved routes.
- **Cause:** the gateway chose holders among the nodes of the first page of its feed.
- **Fix:** holders come from the layout, which arrives whole. Before cluster version 3, the gateway must have read the feed to its end.
- **Tests:** `TestGatewayWithAPartialListOfNodesChoosesNoHolders`.
- **Cost:** 503 until then.
