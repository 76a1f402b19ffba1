package api

import (
	"context"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
)

// connection names a question about onward transfers at one block: what the home ledger shows of the way to a chain, or else whether the Minter takes them.
type connection struct {
	block   common.Hash
	chainID uint64
}

// secondLeg is the answer. All but isConnected is of the last route's Vault.
type secondLeg struct {
	isConnected, isPaused, isClosed bool
	least, most                     protocol.Amount
}

const (
	keptConnections = 4 * protocol.MaxRoutes
	// connectionCost is the most requests that one of those questions takes.
	connectionCost = 6
)

// secondLegOf says whether the route's burns can go on by another route. It asks no node of that route's destination.
func (s *server) secondLegOf(ctx context.Context, tips index.Tips, request *quoteRequest) (leg secondLeg, _ error) {
	last, err := s.routes.network.Route(request.Onward)
	switch {
	case err != nil:
		return leg, huma.Error422UnprocessableEntity("The onward ledger is wrong: " + err.Error() + ".")
	case request.Direction != protocol.Payouts || last.Name == s.route.Name:
		return leg, huma.Error422UnprocessableEntity("Only a burn goes on, and only to another route's ledger.")
	}
	for _, side := range [...]protocol.Side{protocol.Brindle, protocol.Ashgrove} {
		asked, isKnown := connection{tips[side].Hash, [...]uint64{last.Brindle.ChainID, 0}[side]}, false
		if leg, isKnown = s.connections.Get(asked); !isKnown {
			if !s.limiter.charge(ctx, connectionCost, 0) {
				return leg, tryAgain(huma.Error429TooManyRequests("Checking the two routes needs a ledger's node, and node_rate is spent. Try again in a second."))
			}
			if leg, err = s.readSecondLeg(ctx, side, tips[side], last); err != nil {
				return leg, s.nodesFailed(side)
			}
			s.connections.Add(asked, leg)
		}
		if !leg.isConnected {
			break
		}
	}
	return leg, nil
}

func (s *server) readSecondLeg(ctx context.Context, side protocol.Side, tip *index.Summary, last protocol.Route) (leg secondLeg, _ error) {
	contract := bridge.Bridge{RPC: s.ledgers[side].nodes, End: s.contracts.End(side)}
	features, err := contract.Features(ctx, tip.State.Status, tip.Hash)
	if err != nil || side == protocol.Brindle || features.Parts.Forwarder == (common.Address{}) {
		return secondLeg{isConnected: side == protocol.Brindle && features.OnwardOpen}, err
	}
	contract.Forwarder = features.Parts.Forwarder // A move may replace it.
	if inbox, err := contract.RouteTo(ctx, tip.Hash, last.Brindle.ChainID); err != nil || inbox != last.Ashgrove.Inbox {
		return leg, err
	}
	contract.End = last.Ashgrove
	vault, err := contract.Status(ctx, tip.Hash)
	if err != nil {
		return leg, err
	}
	features, err = contract.Features(ctx, vault, tip.Hash)
	return secondLeg{
		isConnected: true, isPaused: vault.Paused, isClosed: features.DepositsClosed || vault.WindingDown || vault.InPhase() != bridge.Open,
		least: protocol.Amount(vault.Terms.Minimum.Uint64()), most: vault.Limits().Max(),
	}, err
}
