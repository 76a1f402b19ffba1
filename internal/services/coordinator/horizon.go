package coordinator

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// longestLife is in seconds. Only a Vault without a greatest lifetime gives a deadline that is further off.
const longestLife = uint64((protocol.MaxLifetime + protocol.TagAllowance) / time.Second)

// horizon is the Minter's latestDeadline at a head.
type horizon struct {
	head           common.Hash
	latestDeadline uint64
}

// readHorizon asks at each head, while a window has a deposit that may be too far from its deadline to be minted.
func (r *Relayer) readHorizon(ctx context.Context) read {
	isFarOff := func(w window) bool { return w.latestDeadline > r.head.Time+longestLife }
	if r.options.Route.Direction != protocol.Deposits || r.horizon.head == r.head.Hash || !slices.ContainsFunc(r.source.windows[:], isFarOff) {
		return nil
	}
	node, minter, head := r.destination.RPC, r.status.Contracts.Endpoint, r.head.Hash
	return func() func() error {
		latest, err := bridge.View(ctx, node, minter, head, bridge.Minter.PackLatestDeadline(), bridge.Minter.UnpackLatestDeadline)
		return func() error {
			switch {
			case err == nil:
				r.horizon = horizon{head, latest.Uint64()}
			case ethrpc.IsRevert(err): // The Minter of release 0.2.0 honours any deadline.
				r.horizon = horizon{head, math.MaxUint64}
			default:
				return err
			}
			r.rehearsal = rehearsal{}
			return nil
		}
	}
}
