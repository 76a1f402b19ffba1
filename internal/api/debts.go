package api

import (
	"cmp"
	"context"
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/protocol"
)

// The Vault keeps one sum for each creditor, and a repair strikes a sum. So no ledger may record what became of one payout's debt.

// addDebtDoubts finds the transfers of a page whose debts cannot be told.
//
// A successor's own payouts can make good an inherited debt that it struck. The index does not read those, so the nodes must
// bear out what the successor owes.
func (s *server) addDebtDoubts(ctx context.Context, transfers []*index.Transfer, tip *index.Summary) {
	ctx, cancel := context.WithTimeout(ctx, s.nodeWait)
	defer cancel()
	owed := map[common.Address]*big.Int{} // nil if the nodes could not say
	holds := func(bequest *index.Bequest) bool {
		sum, isAsked := owed[bequest.Creditor]
		if !isAsked && s.limiter.admitToNodes(ctx, 1, 0) {
			nodes, input := s.ledgers[protocol.Ashgrove].nodes, bridge.Endpoint.PackOwed(bequest.Creditor)
			if answer, err := bridge.View(ctx, nodes, tip.State.Heirs[0], tip.Hash, input, bridge.Endpoint.UnpackOwed); err == nil {
				sum = answer
			}
			owed[bequest.Creditor] = sum
		}
		return sum != nil && bequest.Holds(sum)
	}
	for i, t := range transfers {
		if leg := cmp.Or(t.Back, t); leg.Undecided || leg.MayBeMadeGood || leg.MayBeSpared || (leg.Bequest != nil && !holds(leg.Bequest)) {
			transfers[i] = t.WithDebtUnknown()
		}
	}
}
