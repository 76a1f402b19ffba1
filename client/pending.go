package client

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// pendingHashes has the hashes of one account's transactions that may still be pending, since every node gives a transaction
// by its hash. They are only hints: what a node then shows is checked as usual, and a failure of the disk is ignored.
type pendingHashes struct {
	mu     sync.Mutex
	nonces map[common.Hash]uint64
	dir    string // unless empty, it has an empty file NONCE-HASH for each, so that processes need no lock
}

func (l *endpoint) pendingOf(account common.Address) *pendingHashes {
	known := &pendingHashes{nonces: map[common.Hash]uint64{}}
	if l.sentDir != "" {
		known.dir = filepath.Join(l.sentDir, fmt.Sprintf("%d-%x", l.ChainID, account))
	}
	stored, _ := l.pending.LoadOrStore(account, known)
	return stored.(*pendingHashes)
}

// add must come before the transaction is sent, because the process may be killed at any moment.
func (s *pendingHashes) add(tx *types.Transaction) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.nonces[tx.Hash()] = tx.Nonce(); s.dir != "" && os.MkdirAll(s.dir, 0o700) == nil {
		_ = os.WriteFile(s.path(tx.Nonce(), tx.Hash()), nil, 0o600)
	}
}

// remove forgets a transaction that was refused.
func (s *pendingHashes) remove(tx *types.Transaction) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forget(tx.Nonce(), tx.Hash())
}

// prune forgets the nonces that blocks have used, and returns the hashes for the next.
func (s *pendingHashes) prune(included uint64) (hashes []common.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := maps.Clone(s.nonces)
	if s.dir != "" {
		files, _ := os.ReadDir(s.dir)
		for _, file := range files {
			number, hash, _ := strings.Cut(file.Name(), "-")
			if nonce, err := strconv.ParseUint(number, 10, 64); err == nil {
				all[common.HexToHash(hash)] = nonce
			}
		}
	}
	for hash, nonce := range all {
		if nonce < included {
			s.forget(nonce, hash)
		} else if nonce == included {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

func (s *pendingHashes) forget(nonce uint64, hash common.Hash) {
	if delete(s.nonces, hash); s.dir != "" {
		_ = os.Remove(s.path(nonce, hash))
	}
}

func (s *pendingHashes) path(nonce uint64, hash common.Hash) string {
	return filepath.Join(s.dir, fmt.Sprintf("%d-%x", nonce, hash))
}
