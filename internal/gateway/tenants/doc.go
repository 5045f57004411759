// Package tenants keeps a gateway's copy of the tenants and their credentials, under a lease from either directory, and
// authenticates requests of every API. Token files and objects of the default tenant need no lease. See docs/design/tenancy.md.
//
// # Files
//
// DATA_DIR/gateway/tenants has the tenants and keys with their secrets, in CBOR, and then the checksum (4) of "haystore
// tenants 1 ", the cluster ID and those bytes. An invalid file is ignored. From cluster version 6, tenants.log has the
// later changes until it reaches that file's size: each a length (4), and then the same format.
package tenants
