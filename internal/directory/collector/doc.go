// Package collector deletes the parts that no live manifest names: those of an upload whose gateway died, and those of
// an object whose manifest was unreadable when it was deleted.
//
// One gateway process writes a manifest and all of its parts. So the volumes of each process are marked and swept by
// themselves, by the leader of its site. See journal/decisions/directory/part-collection.md.
//
// # Steps
//
// For each gateway process, the leader:
//
//  1. asks the holders of that process's volumes for the live parts, and for the parts that live manifests name.
//     Holders in the other site answer for the needles of an absent fragment;
//  2. asks the process which of the others belong to uploads in progress, and spares these;
//  3. if the process seems dead, commits an upload fence for each part in both sites, and waits 42 s until every store
//     with a lease has it. An upload with a fenced part is not acknowledged, but an acknowledged object is unharmed;
//  4. searches again, and deletes the parts that still have no manifest. Compaction then erases them.
//
// A manifest is acknowledged only once its volume's minimum length covers it, so a crash or power loss hides none. That
// length is not trusted for a volume from before cluster version 3, or from before its directory was rebuilt, restored
// or rolled back.
package collector
