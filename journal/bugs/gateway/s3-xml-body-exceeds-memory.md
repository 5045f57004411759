# A few XML bodies or some hundred listings took a node to twice its memory limit

Status: fixed

**Found by** a model reviewing the S3 API: five bodies of nested elements, 400 listings of keys with metadata, or 100 ListBuckets beside large CORS rules.

**Cause.** S3 had two pools outside the node's budget, and charged them only for encoded bytes. `encoding/xml` keeps state for each open element and attribute. Listings held every row's attributes, and ListBuckets every tenant's settings.

**Fix.** Two pools of the budget are charged for the decoded size, before the work. A document has at most 8 levels, 100,000 elements and 2,048 attributes in a tag. Listings drop attributes as the rows arrive, and ListBuckets filters each page.

**Cost.** A full page reserves 8 MiB, so a gateway with the default `read_memory` builds 32 at a time. Others wait up to 10 s.

**Test.** `TestDecodingAllocatesLittleWhateverTheStructure`, `TestListingsHoldNoAttributesOrSettings`, `TestS3DocumentsOfSlowClientsLeaveMemoryToOthers`.
