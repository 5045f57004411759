package diskemulator

import (
	"math"
	"time"
)

// The mechanics of a full 20 TB SATA disk at 7,200 rpm.
const (
	// PlatterBytesPerSecond is the transfer rate at every radius.
	PlatterBytesPerSecond = 200e6
	// MeanPositioningTime is the mean seek, 8 ms, plus half a rotation.
	MeanPositioningTime = 8*time.Millisecond + rotationPeriod/2

	rotationPeriod    = time.Minute / 7200
	busBytesPerSecond = 550e6
	// zoneSize is the unit in which a device is scattered over the platter, so that a small data set has the seeks
	// of a full disk.
	zoneSize = 1 << 20
)

// GetTransferTime returns the time in which byteCount bytes pass under the head.
func GetTransferTime(byteCount int64) time.Duration {
	return time.Duration(byteCount) * (time.Second / PlatterBytesPerSecond)
}

// getCylinder returns the position of offset as a fraction of the full stroke. The fractional parts of multiples of
// the golden ratio are equidistributed, also over a short run of zones.
func getCylinder(offset int64) float64 {
	_, fraction := math.Modf(float64(offset/zoneSize) * math.Phi)
	return fraction
}

// getSeekTime is 1 ms to settle, up to 10 ms to accelerate and up to 5 ms to coast. It is zero within zoneSize, so
// that sequential I/O stays sequential across zones.
func getSeekTime(fromOffset, toOffset int64) time.Duration {
	if distance := toOffset - fromOffset; -zoneSize <= distance && distance <= zoneSize {
		return 0
	}
	stroke := math.Abs(getCylinder(toOffset) - getCylinder(fromOffset))
	return time.Duration((1 + 10*math.Sqrt(stroke) + 5*stroke) * float64(time.Millisecond))
}

// getPositioningTime returns the seek time and the rotational delay of a move that begins at startTime.
func getPositioningTime(fromOffset, toOffset int64, startTime time.Time) time.Duration {
	seekTime := getSeekTime(fromOffset, toOffset)
	headAngle := (time.Duration(startTime.UnixNano()) + seekTime) % rotationPeriod
	sectorAngle := GetTransferTime(toOffset) % rotationPeriod
	return seekTime + (sectorAngle-headAngle+rotationPeriod)%rotationPeriod
}
