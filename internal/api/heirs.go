package api

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/protocol"
)

// A successor's own payouts can make good an inherited debt that it struck. The index does not read those, so only the nodes know of them.

// checkBequests puts a page in doubt unless the successors' debts bear out its transfers. Its error is an HTTP response.
func (s *server) checkBequests(ctx context.Context, page *TransferPage, transfers []*index.Transfer) error {
	var creditors []common.Address
	for _, t := range transfers {
		if bequest := cmp.Or(t.Back, t).Bequest; bequest != nil && !slices.Contains(creditors, bequest.Creditor) {
			creditors = append(creditors, bequest.Creditor)
		}
	}
	if len(creditors) == 0 {
		return nil
	}
	for range slices.Chunk(creditors, receiptsPerCharge) {
		if err := s.limiter.admitToNodes(ctx); err != nil {
			return err
		}
	}
	ledger, tip := s.ledgers[protocol.Ashgrove], page.tips[protocol.Ashgrove]
	owed, err := ethrpc.Each(ctx, ledger.nodes, len(creditors), func(ctx context.Context, i int) (*big.Int, error) {
		return bridge.View(ctx, ledger.agreed, tip.State.Heirs[0], tip.Hash, bridge.Endpoint.PackOwed(creditors[i]), bridge.Endpoint.UnpackOwed)
	})
	if err != nil {
		return errNodesDiffer(ledger.name)
	}
	for _, t := range transfers {
		if bequest := cmp.Or(t.Back, t).Bequest; bequest != nil && !bequest.Holds(owed[slices.Index(creditors, bequest.Creditor)]) {
			page.doubt = tryAgain(huma.Error503ServiceUnavailable(fmt.Sprintf(
				"This replica cannot tell what became of the debt for %s, since a repair of the bridge's successor has changed what %s is owed. "+
					"Check that account's token transfers.", t.ID, bequest.Creditor)))
		}
	}
	return nil
}
