package sending

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// PayDebt makes the Vault pay a creditor all that it owes it, which works once the dollar's issuer has stopped
// blocking that address. Anyone may call it, and the payer spends only gas. A debt that is larger than the room under
// the caps takes several transactions. The call waits for the burst cap between them, and fails if the daily cap is spent.
func (c *Client) PayDebt(ctx context.Context, payer reading.Key, creditor common.Address) (Sent, error) {
	var before, now bridge.Creditor
	var wokenAt time.Time
	var wasAlone bool
	at, ours, err := c.ensure(ctx, c.Ledgers[protocol.Ashgrove], payer, idempotentCall{
		next: func(at *reading.View) (step, error) {
			state, err := at.State(ctx)
			if err != nil {
				return step{}, err
			}
			err = checkRoomForDebt(at, state.Status, now.Owed)
			if err != nil && min(time.Since(time.Unix(int64(at.Head.Time), 0)), time.Since(wokenAt)) > idleAfter {
				wokenAt = time.Now() // Only a new block can show that the caps have refilled, so this call does nothing.
				return step{Call: Call{To: accountOf(payer).Key.Address()}}, nil
			}
			return step{Call: Call{To: state.Contracts.Endpoint, Data: bridge.Endpoint.PackPayDebt(creditor)}}, err
		},
		done: func(at *reading.View) (_ bool, err error) {
			if now, err = at.Creditor(ctx, at.Head.Hash, creditor); err != nil {
				return false, err
			}
			// A record that one node gave alone is replaced, unless the debt has been paid since.
			if before.Owed == 0 || wasAlone && now.Owed > 0 {
				wasAlone = at.IsAlone
				if before = now; now.Owed == 0 {
					return false, refuseAt(at, "the Vault owes %s nothing", creditor)
				}
			}
			return now.Owed == 0, nil
		},
	})
	if err != nil {
		return Sent{}, err
	}
	if at.IsAlone {
		return Sent{}, fmt.Errorf("only one node says that the debt is gone: %w", at.Behind)
	}
	paidAt := transfer.MinBlockOn(protocol.Ashgrove, now.PaidAt)
	c.Saw(paidAt)
	tx, err := following.PaymentInFull(ctx, at, before, now)
	return Sent{Tx: tx, MinBlock: paidAt, Repeat: err == nil && !slices.Contains(ours.hashes, tx)}, err
}

// checkRoomForDebt returns an error unless a payment is worth its gas. The burst cap refills a little in every block, so a part
// is paid only if it is as large as a transfer can be.
func checkRoomForDebt(v *reading.View, status bridge.Status, owed protocol.Amount) error {
	limits := status.Limits()
	part := min(owed, limits.Max())
	lane := limits.LaneOf(part)
	daily, whole := protocol.Amount(status.Allowance.DailyRoom[lane]), protocol.Amount(status.Allowance.DailyRoom[0])
	if lane > 0 { // A debt has no part in its lane's share of the last tenth.
		daily = min(daily, whole-min(protocol.Reserve(status.Caps().Daily), whole))
	}
	switch {
	case daily < part:
		return refuseAt(v, "%s is still owed, and the daily cap has room for %s; try again once it has refilled", owed, daily)
	case status.Room(lane) < part:
		return fmt.Errorf("%s is still owed, and %w", owed, errBurstSpent)
	}
	return nil
}

// idleAfter is how long a ledger may go without a block before it is taken to make blocks only for transactions.
const idleAfter = 30 * time.Second

var errBurstSpent = errors.New("waits for the burst cap to refill")
