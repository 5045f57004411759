package virtual

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"math/rand/v2"
	"time"
)

// hooks is set only in a build with BuildTag.
var hooks struct {
	run                func(seed uint64, main func())
	swapProcess        func(process int32) int32
	setPaused          func(process int32, isPaused bool)
	setWallClockOffset func(process int32, nanoseconds int64)
}

// IsAvailable reports whether this binary was built with AddRuntime.
func IsAvailable() bool { return hooks.run != nil }

// Run calls main on virtual time. main must exit the program, because the goroutines of paused processes never end.
func Run(seed uint64, main func()) {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	cryptorand.Reader = rand.NewChaCha8(key)
	hooks.run(seed, main)
}

// Process identifies a group of goroutines.
type Process int32

// MainProcess is that of Run's argument.
const MainProcess Process = 0

var lastProcess Process

// StartProcess calls main in a new process.
func StartProcess(main func()) Process {
	lastProcess++
	lastProcess.RunInside(func() { go main() })
	return lastProcess
}

// RunInside makes the goroutines and timers that create starts belong to p. create must not block.
func (p Process) RunInside(create func()) {
	defer hooks.swapProcess(hooks.swapProcess(int32(p)))
	create()
}

// SetPaused is SIGSTOP or SIGCONT. A goroutine that pauses its own process runs until it blocks.
func (p Process) SetPaused(isPaused bool) { hooks.setPaused(int32(p), isPaused) }

// SetWallClockOffset steps the wall clock of p.
func (p Process) SetWallClockOffset(offset time.Duration) {
	hooks.setWallClockOffset(int32(p), int64(offset))
}
