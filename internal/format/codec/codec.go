// Package codec decodes the CBOR of messages, replicated commands and stored records.
//
// A field is named by its cbor tag or, without one, its json tag. A field that a later cluster version added to a
// command also has the tag since:"VERSION".
package codec

import (
	"fmt"
	"math"
	"reflect"

	"github.com/fxamacker/cbor/v2"
)

var (
	lenientMode = newDecodeMode(cbor.DecOptions{})
	strictMode  = newDecodeMode(cbor.DecOptions{ExtraReturnErrors: cbor.ExtraDecErrorUnknownField, DupMapKey: cbor.DupMapKeyEnforcedAPF})
)

func newDecodeMode(options cbor.DecOptions) cbor.DecMode {
	options.MaxArrayElements, options.MaxMapPairs = math.MaxInt32, math.MaxInt32 // the input's length bounds both
	options.UTF8 = cbor.UTF8DecodeInvalid                                        // error texts and paths may hold arbitrary bytes
	options.FieldNameMatching = cbor.FieldNameMatchingCaseSensitive
	mode, err := options.DecMode()
	if err != nil {
		panic(err)
	}
	return mode
}

// DecodeMessage decodes into the pointer destination. It skips unknown fields, which a newer build may send, and
// refuses an array whose length differs from that of its Go array.
func DecodeMessage(encoded []byte, destination any) error {
	return decodeChecked(lenientMode, encoded, destination)
}

// DecodeCommand is DecodeMessage, but refuses unknown and repeated fields: a member that skipped one would compute
// another state than the other members.
func DecodeCommand(encoded []byte, destination any) error {
	return decodeChecked(strictMode, encoded, destination)
}

// DecodeRecord decodes a stored record of a supported cluster version. destination may have a subset of its fields.
func DecodeRecord(encoded []byte, destination any) error {
	return wrapError(lenientMode.Unmarshal(encoded, destination), destination)
}

func decodeChecked(mode cbor.DecMode, encoded []byte, destination any) error {
	err := mode.Unmarshal(encoded, destination)
	if err == nil {
		err = checkArrayLengths(encoded, reflect.TypeOf(destination))
	}
	return wrapError(err, destination)
}

func wrapError(err error, destination any) error {
	if err != nil {
		return fmt.Errorf("decode %s: %w", reflect.TypeOf(destination).Elem(), err)
	}
	return nil
}
