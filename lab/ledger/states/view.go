package states

import (
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
)

// View returns a state to read and to run calls on, but not to commit. It works until that state is pruned.
func (s *Store) View(root common.Hash) (*state.StateDB, error) {
	v := &view{ContractCodeReader: s.code.Reader(), store: s, root: root}
	if err := v.locate(); err != nil {
		s.writing.RLock()
		defer s.writing.RUnlock()
		if err := v.locate(); err != nil {
			return nil, err
		}
	}
	return state.NewWithReader(root, s.db, v)
}

// view reads one state by way of the newest. It takes no lock unless a write has taken that one away.
type view struct {
	state.ContractCodeReader
	store  *Store
	root   common.Hash
	reader atomic.Pointer[reader]
}

func (v *view) locate() error {
	s := v.store
	s.mu.RLock()
	defer s.mu.RUnlock()
	way, err := s.route(s.newest, v.root)
	if err != nil {
		return err
	}
	start, err := s.db.Reader(s.newest)
	if err == nil {
		v.reader.Store(&reader{way, start})
	}
	return err
}

func (v *view) Account(address common.Address) (*types.StateAccount, error) {
	return read(v, func(r *reader) (*types.StateAccount, error) { return r.Account(address) })
}

func (v *view) Storage(address common.Address, key common.Hash) (common.Hash, error) {
	return read(v, func(r *reader) (common.Hash, error) { return r.Storage(address, key) })
}

func read[T any](v *view, from func(*reader) (T, error)) (T, error) {
	value, err := from(v.reader.Load())
	if err == nil {
		return value, nil
	}
	v.store.writing.RLock()
	defer v.store.writing.RUnlock()
	if err := v.locate(); err != nil {
		return value, err
	}
	return from(v.reader.Load())
}
