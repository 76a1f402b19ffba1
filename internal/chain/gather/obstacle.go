package gather

import (
	"context"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Books are a custodian's.
type Books struct {
	Held, Owed, MintRoom protocol.Amount
	Ratio                bridge.Ratio
	// IsTokenStopped means that the dollar is paused, or has blocked the Escrow.
	IsTokenStopped bool
}

// Lacks returns what keeps a ledger's custodian from crediting an amount, if anything does.
func (b Books) Lacks(side protocol.Side, status *bridge.Status, amount protocol.Amount) transfer.Reason {
	switch {
	case status.InPhase() == bridge.Waiting: // The books mean nothing yet.
	case b.IsTokenStopped, side == protocol.Brindle && !status.WindingDown && amount > b.MintRoom:
		return transfer.ForToken
	case side == protocol.Ashgrove && ShareOf(b.Ratio, b.Owed+amount) > b.Held:
		return transfer.ForBacking
	}
	return ""
}

// Obstacle returns what blocks the delivery of a signed entry in a lane that has not diverged, if anything does.
func Obstacle(ctx context.Context, way *Way, lane int, entry protocol.Entry, records Waiting) (transfer.Reason, error) {
	books, err := records.Books(ctx)
	if err != nil || books.IsTokenStopped {
		return transfer.ForToken, err
	}
	inbox, side := &way.Destination, way.Direction.Destination()
	if all := way.InFlight(lane); all <= inbox.Room(lane) && books.Lacks(side, inbox, all) == "" {
		return "", nil
	}
	due, err := records.Due(ctx)
	if err != nil {
		return "", err
	}
	room, lack := inbox.Room(lane), books.Lacks(side, inbox, due)
	// An expired deposit mints nothing, and spends only the burst cap. Deadlines are nearly in order, so the first and the last stand for all.
	if entry.Kind.IsDeposit() && entry.Deadline() < way.Time {
		if front, err := records.Front(ctx); err != nil {
			return "", err
		} else if front.Deadline() < way.Time {
			room, lack = protocol.Amount(inbox.Allowance.BurstRoom[lane]), ""
		}
	}
	if lack == "" && due > room {
		return transfer.ForCap, nil
	}
	return lack, nil
}
