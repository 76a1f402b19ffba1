package api

import (
	"context"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
)

// connection names a question about onward transfers at one block: whether the Forwarder reaches a chain, or else whether the Minter takes them.
type connection struct {
	block   common.Hash
	chainID uint64
}

const (
	keptConnections = 4 * protocol.MaxRoutes
	// connectionCost is the most requests that one of those questions takes.
	connectionCost = 3
)

// isConnected reports whether the admin lets the route's burns go on by another route. It asks none of that route's nodes.
func (s *server) isConnected(ctx context.Context, tips index.Tips, request *quoteRequest) (bool, error) {
	last, err := s.routes.network.Route(request.Onward)
	switch {
	case err != nil:
		return false, huma.Error422UnprocessableEntity("The onward ledger is wrong: " + err.Error() + ".")
	case request.Direction != protocol.Payouts || last.Name == s.route.Name:
		return false, huma.Error422UnprocessableEntity("Only a burn goes on, and only to another route's ledger.")
	}
	for _, side := range protocol.Sides {
		asked := connection{tips[side].Hash, [...]uint64{last.Brindle.ChainID, 0}[side]}
		allows, isKnown := s.connections.Get(asked)
		if !isKnown {
			if !s.limiter.charge(ctx, connectionCost, 0) {
				return false, tryAgain(huma.Error429TooManyRequests("Checking the two routes needs a ledger's node, and node_rate is spent. Try again in a second."))
			}
			if allows, err = s.allowsOnward(ctx, side, tips[side], last); err != nil {
				return false, s.nodesFailed(side)
			}
			s.connections.Add(asked, allows)
		}
		if !allows {
			return false, nil
		}
	}
	return true, nil
}

func (s *server) allowsOnward(ctx context.Context, side protocol.Side, tip *index.Summary, last protocol.Route) (bool, error) {
	contract := bridge.Bridge{RPC: s.ledgers[side].nodes, End: s.contracts.End(side)}
	features, err := contract.Features(ctx, tip.State.Status, tip.Hash)
	if err != nil || side == protocol.Brindle || features.Parts.Forwarder == (common.Address{}) {
		return side == protocol.Brindle && features.OnwardOpen, err
	}
	contract.Forwarder = features.Parts.Forwarder // A move may replace it.
	inbox, err := contract.RouteTo(ctx, tip.Hash, last.Brindle.ChainID)
	return inbox == last.Ashgrove.Inbox, err
}
