// Package timekeeping connects a member's sitetime.ElapsedTimeTracker to the leaders of both sites, and to Raft.
//
// The directory's record m holds the elapsed time. Cluster version 3 instead left it in DATA_DIR/time, as the line
// "haystore time 1 UNIX_MILLISECONDS CRC". CRC is the hexadecimal CRC32C of the text before its space. A file that does
// not match is ignored, and so is DATA_DIR/time-gap.
package timekeeping
