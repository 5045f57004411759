// Package fleet runs the main job on many machines, or on one, and reports where its time goes.
//
// Each role is a subcommand that is started on its machine. They share a layout (layout.go) and a start time, and
// never control each other. Each writes files (results.go), which the report merges by wall-clock time.
//
// # Figures of the report
//
// They are defined as follows:
//
//   - Latency: from the intended start, with the client's retries; a failure counts as infinite. Generators above
//     --max-steal (12%) are left out, unless all are.
//   - Floor: a bare TCP exchange of an image's bytes with a node machine, during the load.
//   - Limit: CPU time that costs measured: a send and a checksum for a read; three sends, and four receives, checksums
//     and synced appends for an upload.
//   - Starved generator: above --max-steal, cores over 90% busy, or a dispatch lag p99 over 10 ms; the step may then
//     measure the generators.
//   - Handshakes; sockets: interpolated between scrapes 5 s apart; of the whole machine, so local counts those of all
//     roles.
package fleet
