package resync

import (
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	// MinLinkBitsPerSecond lets a job make progress within its stall timeout.
	MinLinkBitsPerSecond = 1e6
	maxLinkBitsPerSecond = 100e12
	// The default budget is a twentieth of each machine's network at 10 Gbit/s, up to a limit for the site.
	defaultMachineBitsPerSecond = 500e6
	maxDefaultBitsPerSecond     = 100e9

	defaultReserveDays = 21
	maxReserveDays     = 365
)

// ValidateLimits returns errcode.Invalid for a limit that is out of range.
func ValidateLimits(limits protocol.ResyncLimits) error {
	if bits := limits.LinkBitsPerSecond; bits != nil && *bits != 0 && (*bits < MinLinkBitsPerSecond || *bits > maxLinkBitsPerSecond) {
		return errcode.Errorf(errcode.Invalid, "the link budget is %d bit/s, expected 1 Mbit/s to 100 Tbit/s", *bits)
	}
	if days := limits.ReserveDays; days != nil && (*days < 0 || *days > maxReserveDays) {
		return errcode.Errorf(errcode.Invalid, "the reserve is %d days, expected 0 to %d", *days, maxReserveDays)
	}
	return nil
}

func (s Site) getBudgetBitsPerSecond() int64 {
	if bits := s.Limits.LinkBitsPerSecond; bits != nil && *bits != 0 {
		return *bits
	}
	return min(int64(max(s.MachineCount, 1))*defaultMachineBitsPerSecond, maxDefaultBitsPerSecond)
}

func (s Site) getReserveDays() int {
	if days := s.Limits.ReserveDays; days != nil {
		return *days
	}
	return defaultReserveDays
}
