package replica

import (
	"context"
	"sync"
)

// mark is a number that only rises, and can be waited for.
type mark struct {
	mu    sync.Mutex
	value uint64
	risen chan struct{} // nil while nobody waits
}

func (m *mark) get() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.value
}

func (m *mark) raise(value uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.value = max(m.value, value)
	if m.risen != nil {
		close(m.risen)
		m.risen = nil
	}
}

func (m *mark) await(ctx context.Context, value uint64) error {
	for {
		m.mu.Lock()
		if m.value >= value {
			m.mu.Unlock()
			return nil
		}
		if m.risen == nil {
			m.risen = make(chan struct{})
		}
		risen := m.risen
		m.mu.Unlock()
		select {
		case <-risen:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
