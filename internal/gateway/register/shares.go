package register

import "time"

const (
	// KeyLifetime is that of an idempotency key. Every other register starts with a longer one.
	KeyLifetime = 75 * time.Minute
	// longLifetime separates most signed paths from tus uploads.
	longLifetime = 2 * time.Hour
	// maxUsedToFreeRatio bounds the bytes of a lifetimeClass by the table's free bytes. So one class takes at most three
	// quarters of the capacity, and a class that uses little is admitted however many registers the others request.
	maxUsedToFreeRatio = 3
	// minShareDivisor gives each lifetimeClass a fraction of the capacity even after transfers have left no free bytes.
	minShareDivisor = 8
)

// lifetimeClass groups the registers that compete for one share of a table.
type lifetimeClass uint8

const (
	classKey lifetimeClass = iota
	classShort
	classLong
	classCount
)

func classifyLifetime(lifetime time.Duration) lifetimeClass {
	switch {
	case lifetime <= KeyLifetime:
		return classKey
	case lifetime <= longLifetime:
		return classShort
	}
	return classLong
}

// hasCapacityLocked reports whether the table admits a new register with lifetime.
func (t *Table) hasCapacityLocked(lifetime time.Duration) bool {
	return t.usedBytesByClass[classifyLifetime(lifetime)] < max(maxUsedToFreeRatio*(t.capacity-t.usedBytes), t.capacity/minShareDivisor)
}

func (t *Table) addUsedBytesLocked(class lifetimeClass, byteCount int) {
	t.usedBytes += byteCount
	t.usedBytesByClass[class] += byteCount
}
