// Package restorelog has a gateway's logs of deletes, takedowns, copy links, S3 writes and gateway removals. A restore
// replays them on top of its backup.
//
// # Files
//
// DATA_DIR/gateway/deletes/DATE.v1.jsonl has one JSON object for each delete of that UTC day that this gateway served
// or another sent to it, with the fields time, object (the ID with a MAC of zeros), token, client, request_id, site,
// status and crc. site is that of the serving gateway, and only a restore reads the other site's lines. crc is the
// hexadecimal checksum of the bytes before its comma; older builds omit and ignore it, so it is written at every
// cluster version. A line with dropped_since replaces the entries lost from then until its time. Truncated and corrupt
// lines are skipped, and a corrupt one counts as a gap. DATA_DIR/gateway/takedowns/ has the same for takedowns, which a
// restore reads. There, status 0 bars the recovery of a copy without deleting it.
//
// names/ is the name log, whose lines have name_rows: an array of table rows in CBOR and base64.
// DATA_DIR/gateway/names-start has the time, in RFC 3339, until which it is pruned. The row of accept-name-loss there
// has the highest version that the table kept. removals/ has a line for each gateway that remove-node has removed:
// removal has its name, and its directory's incarnation and version. Its lines with registration name the other site's
// gateways in the same way. The gap for a replaced data_dir has such a position too, as replaced_before.
//
// The format of the delete log also applies to copies/ and, for four days, chunks/, where object is a copy of the
// needle copy_of, or an unacknowledged upload of that group. DATA_DIR/gateway/created has the time of a new data_dir,
// and is emptied once the log has a gap for any earlier one. replayed has the time of the last restore for which the
// gateway has replayed its logs. checkpoints/ and rejoined are from cluster version 3, and may be deleted.
package restorelog
