package sending

import (
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
)

const (
	// maxSponsoredFailures bounds what a sender can make its sponsor spend, by accepting its signature only in simulations.
	maxSponsoredFailures = 3
	// maxSponsoredNonces bounds that whatever the nodes say, since a revert whose receipt they deny looks like a lost nonce.
	maxSponsoredNonces = 10
)

// errBatchReverts takes the place of ErrFailingAuthorization where no order can be the cause.
var errBatchReverts = errors.New("the transactions that carry it keep reverting as a whole, as they do when the ledger's charge for data jumps; the order is not at fault")

// sponsorship is the transactions that a sponsor has signed for one authorization.
type sponsorship struct{ byNonce map[uint64][]common.Hash }

func (s *sponsorship) add(tx *types.Transaction) error {
	if s.byNonce == nil {
		s.byNonce = map[uint64][]common.Hash{}
	}
	if s.byNonce[tx.Nonce()] == nil && len(s.byNonce) >= maxSponsoredNonces {
		return reading.Refuse("the sponsor has signed it with %d nonces, and may have paid for each, so check the nodes before you submit it again", maxSponsoredNonces)
	}
	s.byNonce[tx.Nonce()] = append(s.byNonce[tx.Nonce()], tx.Hash())
	return nil
}

// checkFailures refuses to go on once maxSponsoredFailures of the nonces that blocks have used went to its own transactions,
// which must have failed since the order is still unpaid. A receipt that cannot be read counts as one.
func (s *sponsorship) checkFailures(ctx context.Context, at *reading.View, sponsor common.Address, isBatch bool) error {
	if len(s.byNonce) < maxSponsoredFailures {
		return nil
	}
	included, err := at.RPC.Nonce(ctx, sponsor, at.Head.Hash)
	if err != nil {
		return err
	}
	failures, reverts := 0, 0
	hasFailed := func(hash common.Hash) bool {
		receipt, err := at.Ledger.Nodes.BestEffort().Receipt(ctx, hash)
		if err == nil && !receipt.Succeeded {
			reverts++
		}
		return !errors.Is(err, ethrpc.ErrNotFound) && ctx.Err() == nil
	}
	for nonce, hashes := range s.byNonce {
		if nonce < included && slices.ContainsFunc(hashes, hasFailed) {
			failures++
		}
	}
	switch {
	case failures < maxSponsoredFailures:
		return nil
	case isBatch && reverts == failures:
		return reading.Refuse("%w", errBatchReverts)
	}
	return reading.Refuse("%w", reading.ErrFailingAuthorization)
}
