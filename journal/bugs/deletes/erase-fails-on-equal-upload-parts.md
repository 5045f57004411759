# `erase` always failed for thousands of equal parts

Status: fixed

**Found by** a model testing the fixes of cluster version 5.

**How it showed.** After the takedown of a key with 5,000 equal parts in open uploads, each `erase` failed on a message of 105 MB.

**Cause.** The gateway requested a content group once for each of its 200 objects, and checked each member as often.

**Fix.** It requests each group and checks each member once.

**Cost.** None. A group is still read in one message, which holds about 600,000 members.

**Test.** `TestObjectsWithEqualContentShareTheCheckOfTheirGroup`.
