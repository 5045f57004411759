// Package virtual runs processes as groups of goroutines, on virtual time and in an order that a seed determines.
//
// The time is that of a testing/synctest bubble. The rest needs changes to the Go runtime, which AddRuntime puts in the
// compiler overlay of the simulator's own binary:
//
//   - The next goroutine is drawn from the seed, and only when the previous one has blocked. So state that is used only
//     inside Run needs no lock.
//   - math/rand, select, map iteration, cancellations and simultaneous timers follow the seed, and sync.Pool drops nothing.
//   - Time advances while goroutines wait for a mutex.
//   - Goroutines and timers belong to their creator's process, which can be paused and has its own wall clock.
//
// # Replay
//
// A process gets its lease clock, network and file systems from its node.Environment. The rest comes from a compiler
// overlay on the Go runtime (test/simulator/virtual), which extends testing/synctest: it draws goroutines and random
// numbers from the seed, pauses and kills groups of goroutines, and gives each its own wall clock. The build fails,
// naming the text, if a Go release has changed a line that the overlay edits. Go refuses the overlay if its own
// installation is in the module cache.
package virtual
