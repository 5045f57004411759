// This file joins package internal/runtime/maps in the simulator's build. See package virtual.

package maps

import (
	"internal/abi"
	"unsafe"
)

// hashSimulatedKey gives all pointers and channels one hash, because their addresses vary between runs.
func hashSimulatedKey(typ *abi.MapType, key unsafe.Pointer, seed uintptr) uintptr {
	keyType := typ.Key
	if keyType.Kind() == abi.Interface && (*abi.EmptyInterface)(key).Type != nil {
		if keyType.NumMethod() == 0 {
			keyType = (*abi.EmptyInterface)(key).Type
		} else {
			keyType = (*abi.NonEmptyInterface)(key).ITab.Type
		}
	}
	if keyType.Kind() == abi.Pointer || keyType.Kind() == abi.Chan {
		return seed
	}
	return typ.Hasher(key, seed)
}
