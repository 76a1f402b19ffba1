package reading

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common/lru"
)

// Memo keeps what concurrent calls would otherwise each read. Its zero value is empty.
type Memo[K comparable, V any] struct{ Entries sync.Map }

type memoEntry[V any] struct {
	turn    chan struct{}
	value   V
	isKnown bool
	// got is what get has returned. It needs no turn.
	got atomic.Pointer[V]
}

// with calls do with a key's entry, which no other call has meanwhile.
func (m *Memo[K, V]) with(ctx context.Context, key K, do func(*memoEntry[V]) error) error {
	stored, _ := m.Entries.LoadOrStore(key, &memoEntry[V]{turn: make(chan struct{}, 1)})
	entry := stored.(*memoEntry[V])
	select {
	case entry.turn <- struct{}{}:
		defer func() { <-entry.turn }()
		return do(entry)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Get returns the result of the first read that succeeded. After one, it cannot fail, even if ctx has ended.
func (m *Memo[K, V]) Get(ctx context.Context, key K, read func() (V, error)) (value V, err error) {
	if stored, isStored := m.Entries.Load(key); isStored {
		if got := stored.(*memoEntry[V]).got.Load(); got != nil {
			return *got, nil
		}
	}
	err = m.with(ctx, key, func(entry *memoEntry[V]) (err error) {
		if !entry.isKnown {
			entry.value, err = read()
		}
		if value, entry.isKnown = entry.value, err == nil; entry.isKnown {
			entry.got.Store(new(value))
		}
		return err
	})
	return value, err
}

// recentMemos has a memo for each of the keys that were used last. Its zero value is empty.
type recentMemos[K comparable, V any] struct {
	mu   sync.Mutex
	kept *lru.Cache[K, *Memo[struct{}, V]]
}

func (r *recentMemos[K, V]) of(key K, capacity int) *Memo[struct{}, V] {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.kept == nil {
		r.kept = lru.NewCache[K, *Memo[struct{}, V]](capacity)
	}
	m, isKept := r.kept.Get(key)
	if !isKept {
		m = new(Memo[struct{}, V])
		r.kept.Add(key, m)
	}
	return m
}
