//go:build virtual

package virtual

import "runtime"

func init() {
	hooks.run, hooks.swapProcess = runtime.RunSimulation, runtime.SwapSimulatedProcess
	hooks.setPaused, hooks.setWallClockOffset = runtime.SetSimulatedProcessPaused, runtime.SetSimulatedWallClockOffset
}
