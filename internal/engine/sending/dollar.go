package sending

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// checkDollar refuses all deposits while the dollar's issuer has paused it, or has blacklisted the Escrow or one of some senders.
// It passes any view of Brindle.
func checkDollar(ctx context.Context, v *reading.View, senders ...common.Address) error {
	if v.Side != protocol.Ashgrove {
		return nil
	}
	stop, err := v.DollarStop(ctx, senders)
	if stop != "" {
		return reading.Refuse("%s", stop)
	}
	return err
}
