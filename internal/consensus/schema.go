package consensus

import "reflect"

// RecordTypes lists the values that a member stores as CBOR, for the tests that pin their format.
var RecordTypes = map[string]reflect.Type{
	"AppliedState": reflect.TypeFor[appliedState](),
	"EntryID":      reflect.TypeFor[entryID](),
	"HardState":    reflect.TypeFor[hardState](),
	"Identity":     reflect.TypeFor[identityRecord](),
	"Membership":   reflect.TypeFor[membership](),
}
