package chain

import (
	"context"
	"iter"
	"math"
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

// Reach is the last number in a lane that the room covers, given the amounts of the entries after the cursor.
// They are read only if the lane carries more than its room, and only as far as the room goes.
func (f Flow) Reach(lane int, waiting iter.Seq2[protocol.Amount, error]) (uint64, error) {
	room := f.Room(lane)
	if f.InFlight(lane) <= room {
		return math.MaxUint64, nil
	}
	reach := f.Destination.Cursors[lane].Count
	for amount, err := range waiting {
		if err != nil || amount > room {
			return reach, err
		}
		reach, room = reach+1, room-amount
	}
	return reach, nil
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
