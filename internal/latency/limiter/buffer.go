package limiter

import "github.com/mipic/haystore/internal/sys/buffer"

// ChargeBuffer takes over amount acquired units, and releases them with the last reference to the result of read, or if that fails.
func (l *Limiter) ChargeBuffer(amount int, read func() (buffer.Ref, error)) (charged buffer.Ref, _ error) {
	defer func() {
		if charged.Owner == nil {
			l.Release(amount)
		}
	}()
	data, err := read()
	if err != nil {
		return buffer.Ref{}, err
	}
	return data.AddReleaseHook(func() { l.Release(amount) }), nil
}
