// Package namedobjects stores and reads the objects that have names. It joins the rows of package names to the bytes of
// package objects, whatever protocol the client speaks.
//
// # The file pending-names
//
// DATA_DIR/gateway/pending-names lists the S3 writes of unknown outcome, which the next process cancels. A record has
// the fields of the object ID (42), the write's ID (32) and its hash (8). From cluster version 6 each is followed by
// the length (2) and bytes of its key, and the checksum's seed is inverted. The file ends with the checksum (4) of
// "haystore pending names 1 ", the cluster ID and the records, and is ignored if that is wrong.
package namedobjects
