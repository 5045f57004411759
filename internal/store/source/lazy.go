package source

import "sync"

// lazy holds a value that is loaded on first use. Unlike sync.OnceValues, it loads again after an error.
type lazy[T any] struct {
	mutex    sync.Mutex
	isLoaded bool
	value    T
}

func (l *lazy[T]) get(load func() (T, error)) (value T, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isLoaded {
		l.value, err = load()
		l.isLoaded = err == nil
	}
	return l.value, err
}

func (l *lazy[T]) reset() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isLoaded = false
}
