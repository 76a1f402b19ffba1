package api

import (
	"context"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
)

type deadEndsRequest struct {
	Addresses string `query:"addresses" pattern:"^0x[0-9a-fA-F]{40}(,0x[0-9a-fA-F]{40})*$" maxLength:"3224" required:"true" doc:"Up to 75, joined by commas."`
	Since
}

// DeadEnds has those of some addresses from which nobody could spend what they got.
type DeadEnds struct {
	Addresses []common.Address `json:"addresses" nullable:"false" doc:"Those that are zero, the burn address, or a contract of any Trestle bridge on either ledger."`
	AsOf      AsOf             `json:"as_of"`
}

func (s *server) deadEnds(ctx context.Context, request *deadEndsRequest) (none DeadEnds, _ error) {
	tips, err := s.freshTips()
	if err != nil {
		return none, err
	}
	if !s.limiter.charge(ctx, 1, 0) { // Like a quote, it goes before look-ups, since a payment waits for it.
		return none, noRoomForRecipient()
	}
	var asked []common.Address
	for address := range strings.SplitSeq(request.Addresses, ",") {
		asked = append(asked, common.HexToAddress(address))
	}
	found, err := s.findDeadEnds(ctx, tips, asked)
	isLive := func(to common.Address) bool { return !s.isOwnDeadEnd(tips, to) && !slices.Contains(found, to) }
	return DeadEnds{slices.DeleteFunc(asked, isLive), s.asOf(tips)}, err
}

// isOwnDeadEnd needs no node. It knows the contracts of every route in the network.
func (s *server) isOwnDeadEnd(tips index.Tips, to common.Address) bool {
	return bridge.IsDeadEndOfAny(s.routes.network, to) ||
		bridge.IsDeadEnd(s.contracts, to, &tips[protocol.Ashgrove].State.Status, &tips[protocol.Brindle].State.Status)
}

// findDeadEnds makes one request to each node.
func (s *server) findDeadEnds(ctx context.Context, tips index.Tips, addresses []common.Address) ([]common.Address, error) {
	found, err := ethrpc.Each(ctx, s.ledgers[protocol.Ashgrove].nodes, len(tips), func(ctx context.Context, side int) ([]common.Address, error) {
		found, err := bridge.FindDeadEnds(ctx, s.ledgers[side].nodes, tips[side].Hash, addresses)
		if err != nil {
			return nil, s.nodesFailed(protocol.Side(side))
		}
		return found, nil
	})
	return slices.Concat(found...), err
}

func noRoomForRecipient() error {
	return tryAgain(huma.Error429TooManyRequests("Checking the recipient needs a ledger's node, and node_rate is spent. Try again in a second."))
}
