// Package firstattempts remembers the uploads that have skipped their registers in this process, so that a retry
// gets the ID of its first attempt. See docs/design/upload-tokens.md.
//
// # Limits
//
// The needle stores the key. The table keeps 65,536 keys for up to ten minutes, and takes no attempt that was sent
// before an evicted one. An attempt that is claimed, is evicted or takes two minutes uses the register if its append
// has not begun, and otherwise gets 503.
package firstattempts
