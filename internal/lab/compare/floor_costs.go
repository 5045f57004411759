package compare

import (
	"crypto/rand"
	"errors"
	"runtime"
	"time"

	"github.com/mipic/haystore/internal/lab/bench"
)

// Cost is CPU time in seconds.
type Cost struct {
	PerCall float64 `json:"per_call"`
	PerByte float64 `json:"per_byte"`
}

// GetSeconds returns the CPU time of callCount calls with byteCount bytes in all.
func (c Cost) GetSeconds(callCount, byteCount int64) float64 {
	return c.PerCall*float64(callCount) + c.PerByte*float64(byteCount)
}

// RequestCosts are the least CPU times of all servers for a request. A delete counts as free.
type RequestCosts struct {
	// Read is one send and one checksum.
	Read Cost `json:"read"`
	// Upload is three sends, and four receives, checksums and synced appends.
	Upload Cost `json:"upload"`
}

// MeasureRequestCosts fits RequestCosts to the floor's operations at two sizes. Each worker appends 30 MB in directory.
func MeasureRequestCosts(directory string, workerCount int) (RequestCosts, error) {
	const dataSize, operationCount = 64 << 20, 200
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2*workerCount + 2))
	data, sizes := make([]byte, dataSize), [2]int{floorRequestSize, bench.MeanImageSize}
	rand.Read(data)
	var readTimes, uploadTimes [2]time.Duration
	for index, size := range sizes {
		template := floorWorker{directory: directory, data: data, size: size, count: operationCount}
		exchanges, exchangeErr := runFloorWorkers(template, workerCount, func(w *floorWorker) error { return w.exchangeObjects(false) })
		checksums, checksumErr := runFloorWorkers(template, workerCount, (*floorWorker).checksumObjects)
		appends, appendErr := runFloorWorkers(template, workerCount, (*floorWorker).appendObjects)
		if err := errors.Join(exchangeErr, checksumErr, appendErr); err != nil {
			return RequestCosts{}, err
		}
		readTimes[index] = exchanges.senderCPUTime + checksums.cpuTime
		uploadTimes[index] = 3*exchanges.senderCPUTime + 4*(exchanges.cpuTime+checksums.cpuTime+appends.cpuTime)
	}
	fitCost := func(times [2]time.Duration) Cost {
		callCount := float64(workerCount * operationCount)
		return Cost{times[0].Seconds() / callCount, max(times[1]-times[0], 0).Seconds() / callCount / float64(sizes[1]-sizes[0])}
	}
	return RequestCosts{fitCost(readTimes), fitCost(uploadTimes)}, nil
}
