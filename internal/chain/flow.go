package chain

import (
	"context"
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// Flow is one direction: the end that sends, and the end that receives.
type Flow struct{ Source, Destination Status }

// InFlight is the value that a lane's outbox has taken and its inbox has not.
func (f Flow) InFlight(lane int) protocol.Amount {
	value := new(big.Int).Sub(f.Source.Outbox[lane].Value, f.Destination.Cursors[lane].Value)
	if !value.IsUint64() {
		return 0 // The source's node lags, or the inbox has taken a forgery.
	}
	return protocol.Amount(value.Uint64())
}

// Room is what the caps would let a lane deliver now.
func (f Flow) Room(lane int) protocol.Amount {
	return protocol.Amount(f.Destination.Allowance.Room[lane])
}

// Fits reports whether a new transfer would fit the room, behind all that its lane carries.
func (f Flow) Fits(amount protocol.Amount) bool {
	lane := protocol.LaneOf(amount)
	return f.InFlight(lane) <= f.Room(lane) && amount <= f.Room(lane)-f.InFlight(lane)
}

// Capped reports whether the caps hold up a lane that has a signed transfer of that amount to deliver.
func (f Flow) Capped(lane int, amount protocol.Amount) bool {
	cursor := f.Destination.Cursors[lane]
	return amount > f.Room(lane) || (cursor.Count < cursor.Due && f.InFlight(lane) > f.Room(lane))
}

var token = bindings.NewDollarToken()

// TokenFlag asks this end's token what only some tokens can answer. One that cannot says no.
func (b Bridge) TokenFlag(ctx context.Context, at common.Hash, question []byte) (bool, error) {
	set, err := View(ctx, b.Ledger, b.Token, at, question, token.UnpackPaused)
	if IsRevert(err) {
		return false, nil
	}
	return set, err
}
