# Where are an object's headers and its time?

## Problem

Uploads lost `Content-Disposition`, `Content-Encoding` and metadata, and reads had no `Last-Modified`. A read is one disk read because the ID gives its exact span.

## Headers

They extend the needle's media-type section, padded to 32 bytes. The unused media codes 128 to 254 give that length, so IDs keep their size, and the cache, degraded reads and
reads from the other site need no change. An object without such headers has the same bytes as before.

| option | why not (argued, none was built) |
|---|---|
| a needle attribute | The first plan. The list's length is not in the ID, and differs between the attempts of a hedge. A read would need the header first. |
| a row in the name table | A lookup for each read, and a row for each object. |
| before the content | It would save the second read of a clip's early range, but moves every chunk's offset. |

The first part of a large object also has the section, because the gateway cannot know that more follows. Its header lacked the code at first, and the stores refused it.

## Time

Every needle's header has had the upload time since the first release, in the sector of the first chunk. A read that starts there takes 48 more bytes, so old objects get `Last-Modified` too.
Gateways lack the salt that verifies a header, and would need 172 MB for those of 43 million volumes. So the store verifies it. It sends zeros for a corrupt header, and the content is still served.
Stores of version 3 do not, so gateways ask only from version 4 on.

A range that starts later has no `Last-Modified`, since a second seek would halve a hard disk's rate of such reads.
`HEAD` had it at first, for one disk read. That was withdrawn, so that a check of existence stays in memory.
