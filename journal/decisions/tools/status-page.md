# The status page

The page replaced all its elements every 2 s, which lost the focus and the selection. A framework would have needed a build step or a vendored
bundle under the strict content security policy. Instead, 30 lines in `dom.js` update the existing nodes, matching rows by a key.

The nodes are radio buttons. The browser then makes 1,500 of them one tab stop with arrow keys, and a selection shows the details that a tooltip
hides from keyboards and phones.

A drain's total is not replicated: the leader remembers the most shards that it has seen on the node. After an election the count starts again from what is
left, which is cheaper than a new field in the directory's state.

The last state of a site behind a cut is kept in the page. A node that nobody asked before the cut would have none to offer either.
