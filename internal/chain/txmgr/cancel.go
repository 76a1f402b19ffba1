package txmgr

import (
	"context"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// maxRecalled bounds the included calls whose fees are kept in case of a reorg.
const maxRecalled = 1_024

// noteAccepted records a transaction that a node has accepted.
func (s *Sender) noteAccepted(tx *types.Transaction) {
	s.offers[tx.Nonce()], s.floors[tx.Nonce()], s.guess = tx, tx, s.guess.accepted(tx.Gas())
	if delete(s.calls, tx.Nonce()); len(tx.Data()) > 0 {
		s.calls[tx.Nonce()] = bid{tx.GasTipCap(), tx.GasFeeCap()}
	}
}

// recallOrphans follows a new head. A reorg puts the calls that it undoes back in the mempool, where they must be outbid.
func (s *Sender) recallOrphans() {
	for nonce, offered := range s.calls {
		if nonce+maxRecalled < s.included {
			delete(s.calls, nonce)
		} else if nonce >= s.included && s.floors[nonce] == nil {
			s.floors[nonce] = types.NewTx(&types.DynamicFeeTx{GasTipCap: offered.tip, GasFeeCap: offered.feeCap})
		}
	}
}

// Inherit tells a new sender of the calls that an earlier one of the same account has sent, and nothing else that it learned.
func (s *Sender) Inherit(earlier *Sender) { s.calls = earlier.calls }

// Abandon gives up on every pending transaction. Later ones reuse their nonces and replace them in the mempool.
func (s *Sender) Abandon() { s.next, s.unknownEnd = s.included, 0 }

// SkipUnknown follows ErrAtMaxFee. If the transactions in the way are none that a node has taken from this Sender, as after a
// restart, it has the next go behind them, and returns true. So repeated calls pile up no copies while blocks take nothing.
func (s *Sender) SkipUnknown(ctx context.Context) bool {
	pool, hasPool := s.ledger.(ethrpc.Mempool)
	if !hasPool || slices.ContainsFunc(slices.Collect(maps.Keys(s.offers)), func(nonce uint64) bool { return nonce >= s.next }) {
		return false
	}
	free, err := pool.PendingNonce(ctx, s.Address())
	if err != nil || free <= s.next {
		return false
	}
	s.next, s.unknownEnd = free, free
	return true
}

// HasSkipped reports whether SkipUnknown has gone past a nonce since the last Abandon.
func (s *Sender) HasSkipped(nonce uint64) bool { return nonce < s.unknownEnd }

// CancelAbandoned tries once to put a transaction that does nothing in place of each call that was abandoned or orphaned,
// and that no later one has replaced. Their nonces are still reused.
func (s *Sender) CancelAbandoned(ctx context.Context, gas uint64) {
	next := s.next
	defer func() { s.next = next }()
	isKept := func(nonce uint64) bool { return nonce < next }
	for calls := slices.DeleteFunc(slices.Sorted(maps.Keys(s.calls)), isKept); len(calls) > 0; calls = calls[1:] {
		if _, isCall := s.calls[calls[0]]; !isCall {
			continue
		}
		if _, err := s.Replace(ctx, calls[0], s.Address(), nil, gas); err != nil {
			delete(s.offers, calls[0])
			delete(s.calls, calls[0])
		} else if len(calls) > 1 {
			group := s.Group()
			for i := 1; i < len(calls) && !group.IsFull(); i++ {
				group.Replace(calls[i], s.Address(), nil, gas)
			}
			_, _ = group.Submit(ctx) // Whatever fails here has its turn in the loop.
		}
	}
}
