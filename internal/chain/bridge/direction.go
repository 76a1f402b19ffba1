package bridge

import (
	"context"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// DirectionStatus pairs the state of a direction's source contract with that of its destination contract.
type DirectionStatus struct{ Source, Destination Status }

// InFlight returns the value that has entered a lane's outbox and has not yet been consumed by the inbox.
func (f DirectionStatus) InFlight(lane int) protocol.Amount {
	value := new(big.Int).Sub(f.Source.Outbox[lane].Value, f.Destination.Cursors[lane].Value)
	if !value.IsUint64() {
		return 0 // The source's node lags, or the inbox has taken a forgery.
	}
	return protocol.Amount(value.Uint64())
}

// Room returns the value that the caps would let a lane deliver now.
func (f DirectionStatus) Room(lane int) protocol.Amount {
	return f.Destination.Room(lane)
}

// Fits reports whether the caps have room for a new transfer after all those already waiting in its lane.
func (f DirectionStatus) Fits(amount protocol.Amount) bool {
	lane := f.Source.Limits().LaneOf(amount)
	return f.InFlight(lane) <= f.Room(lane) && amount <= f.Room(lane)-f.InFlight(lane)
}

var token = bindings.NewDollarToken()

// TokenFlag calls an optional boolean view of the token, such as paused(). It returns false if the token lacks it.
func (b Bridge) TokenFlag(ctx context.Context, at common.Hash, input []byte) (bool, error) {
	set, err := View(ctx, b.RPC, b.Token, at, input, token.UnpackPaused)
	if ethrpc.IsRevert(err) {
		return false, nil
	}
	return set, err
}

// TokenHasEIP3009 reports whether the token can be moved by its holder's signature, as USDC can and USDT cannot.
func (b Bridge) TokenHasEIP3009(ctx context.Context, at common.Hash) (bool, error) {
	query := ethereum.CallMsg{To: &b.Token, Data: token.PackAuthorizationState(common.Address{}, common.Hash{})}
	answer, err := b.RPC.Call(ctx, query, at)
	if ethrpc.IsRevert(err) {
		return false, nil
	}
	return len(answer) > 0, err
}
