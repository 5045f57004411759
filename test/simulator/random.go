package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Inside virtual.Run, the top-level functions of math/rand follow the seed.

func drawChance(probability float64) bool { return rand.Float64() < probability }

func pickElement[T any](elements []T) T { return elements[rand.N(len(elements))] }

// pickElements returns count distinct elements, or all if there are fewer.
func pickElements[T any](elements []T, count int) []T {
	shuffled := slices.Clone(elements)
	rand.Shuffle(len(shuffled), func(left, right int) { shuffled[left], shuffled[right] = shuffled[right], shuffled[left] })
	return shuffled[:min(count, len(shuffled))]
}

// drawDuration is uniform on a logarithmic scale.
func drawDuration(minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), rand.Float64()))
}
