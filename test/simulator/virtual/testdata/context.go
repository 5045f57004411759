// This file joins package context in the simulator's build. See package virtual.

package context

import (
	"cmp"
	"slices"
)

var childCount uint64

func assignChildNumber() uint64 {
	childCount++
	return childCount
}

// sortChildren replaces the order of the map, which depends on the children's addresses.
func sortChildren(numbers map[canceler]uint64) (children []canceler) {
	for child := range numbers {
		children = append(children, child)
	}
	slices.SortFunc(children, func(left, right canceler) int { return cmp.Compare(numbers[left], numbers[right]) })
	return children
}
