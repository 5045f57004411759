// Package deletebacklog does the work that follows a delete's commit: it lowers the usage, and folds the tombstones. The
// leader reads the state on its own goroutines and commits the results, so that Raft's goroutine reads no tombstones.
// See journal/decisions/directory/delete-backlog.md.
//
// A delete appends one small bitmap under the key (volume, version), and reads nothing. After one append in 64, the
// leader reads the volume's entries and commits their fold, a union of those of similar age.
package deletebacklog
