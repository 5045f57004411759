# After the loss of two racks, the repair of wide stripes can fill a site and stop uploads

Status: open

**Found by** a model testing wide stripes.

**How it showed.** A site of 14 nodes in 7 racks was 82% full, with 114 wide stripes. Two racks were killed, 40 s apart. The repairs narrowed about 20 volumes and filled the site to 98%, where it opened no new volume, which stops uploads in both sites.
89 volumes stayed unreadable in that site. The other site served them, and all 425 sampled objects were read.

**Cause.** The repair of a volume without redundancy in its site may fill a disk. The exception that keeps the space of uploads covers only volumes with no shard on a responding disk.
Two of seven racks hold three or four fragments of nearly every wide stripe, and the 4+2 stripe that replaces it is a quarter larger. Of a 4+2 stripe they hold at most two.

**Fix.** None yet. The exception in `planner.Decide` should cover every volume that is unreadable in its site, and its job's fallbacks too. A stripe with ten fragments on ten machines also narrows at that priority, so that alone may not suffice.
Until then, add capacity, or bring a rack back. A drain that lacks the space is refused. `TestRepairsOfUnreadableWideStripesLeaveTheSpaceOfUploads` shows the priority.
