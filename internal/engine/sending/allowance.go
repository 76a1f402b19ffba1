package sending

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

var errAwaitsApproval = errors.New("it waits for an approval that another payment of the account is sending")

// allowance shares one account's allowance among its concurrent payments. An approval replaces the one before it, so
// one payment at a time approves what all of them need.
type allowance struct {
	mu       sync.Mutex
	draws    []*draw // of the payments that are under way, in order of arrival
	approver *draw
}

// draw is one payment's part in an allowance.
type draw struct {
	*allowance
	shared    *perAccount[*allowance] // of its ledger
	owner     common.Address
	amount    protocol.Amount
	isGranted bool
	// hasPutOff means that it has put off its next approval once.
	hasPutOff bool
	leave     func()
}

func (c *Client) newDraw(direction protocol.Direction, owner common.Address, amount protocol.Amount) *draw {
	return &draw{shared: &c.allowances[direction.Source()], owner: owner, amount: amount}
}

// approval returns the next step towards letting the bridge take the amount, or the zero step if it already may.
func (d *draw) approval(ctx context.Context, at *reading.View) (step, error) {
	state, err := at.State(ctx)
	spender := at.Spender(state)
	if err != nil || spender == (common.Address{}) {
		return step{}, err
	}
	held, err := at.FundsOf(ctx, d.owner)
	if err != nil {
		return step{}, err
	}
	wanted, err := d.claim(held.Allowed[spender])
	if wanted == 0 {
		return step{}, err
	}
	return approvalStep(ctx, at, d.owner, spender, held, reading.BigOf(uint64(wanted)))
}

// approvalStep returns the next step towards an allowance of some amount.
func approvalStep(ctx context.Context, v *reading.View, owner, spender common.Address, held reading.Funds, amount *big.Int) (step, error) {
	approve := reading.Token.PackApprove(spender, amount)
	if held.Allowed[spender] > 0 { // A token such as USDT changes an allowance only to or from zero.
		_, err := v.RPC.Call(ctx, ethereum.CallMsg{From: owner, To: &v.Token, Data: approve}, v.Head.Hash)
		if ethrpc.IsRevert(err) {
			approve = reading.Token.PackApprove(spender, new(big.Int))
		} else if err != nil {
			return step{}, err
		}
	}
	return step{Call: Call{To: v.Token, Data: approve}, isApproval: true}, nil
}

// claim takes the payment's part of what is allowed, or else returns how much it must approve.
func (d *draw) claim(allowed protocol.Amount) (protocol.Amount, error) {
	isNew := d.allowance == nil
	if isNew {
		d.allowance, d.leave = d.shared.use(d.owner, func() *allowance { return new(allowance) })
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if isNew {
		d.draws = append(d.draws, d)
	}
	if d.approver == d {
		d.approver = nil
	}
	switch ahead, wanted := d.sums(); {
	case d.isGranted && allowed >= d.amount:
	case !d.isGranted && allowed >= ahead+d.amount:
		d.isGranted = true
	case d.approver == nil && !d.isGranted && !d.hasPutOff && slices.ContainsFunc(d.draws, func(other *draw) bool { return other.isGranted }):
		// The payments of the newest block count twice until their calls have ended, so the allowance may only seem short.
		d.hasPutOff = true
		return 0, errAwaitsApproval
	case d.approver == nil || d.isGranted: // One that may hold an earlier nonce must not wait for a later one.
		d.approver, d.hasPutOff = d, false
		return wanted, nil
	default:
		return 0, errAwaitsApproval
	}
	return 0, nil
}

// sums returns what is kept for the payments that came earlier, and what all payments want.
// Payments look at a block in any order, so a later one could otherwise take an earlier one's part at block after block.
func (d *draw) sums() (ahead, wanted protocol.Amount) {
	for _, other := range d.draws {
		if other == d {
			ahead = wanted
		}
		wanted += other.amount
	}
	return ahead, wanted
}

// end gives up the payment's part.
func (d *draw) end() {
	if d.allowance == nil {
		return
	}
	defer d.leave()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.draws = slices.DeleteFunc(d.draws, func(other *draw) bool { return other == d })
	if d.approver == d {
		d.approver = nil
	}
}
