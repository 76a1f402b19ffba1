package sending

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/engine/reading"
)

// idempotentCall is a contract call whose effect can happen only once, so that a needless retry costs only gas.
type idempotentCall struct {
	// done checks the ledger for the effect. A receipt cannot tell, because any of several attempts may have succeeded.
	done func(*reading.View) (bool, error)
	// next returns what to send, at a block where done has just returned false.
	next func(*reading.View) (step, error)
	// final, if set, keeps the call going until it returns true, at a block where done has just returned true.
	final func(*reading.View) (bool, error)
	// trouble, if set, takes the place of Config.Trouble.
	trouble func(error)
	taken   func() // as in txmgr.Job
}

// step is the call that has the effect, or an approval that must come before it.
type step struct {
	Call
	isApproval bool
	spare      tariff.Work // how much more than its estimate this particular call may need
	// isSponsored means that somebody else's code may decide whether it succeeds.
	isSponsored bool
	// isFirst means that no earlier transaction had any of its orders, so none of those counts as its failure.
	isFirst bool
	// isBatch means that an order which fails does not make its transaction revert.
	isBatch bool
	gas     uint64             // its gas limit, if it has been estimated already
	runGas  uint64             // as in txmgr.Call
	signed  func(nonce uint64) // if set, it is called before each transaction of the step leaves
}

// attempts is what has been signed for one idempotentCall.
type attempts struct {
	hashes     []common.Hash // without approvals, which move no money
	isApproved bool
	sponsored  sponsorship

	checked *reading.View // where done was last asked
	step    step          // what next last returned
}

// ensure sends a call until it is done. It returns a view that shows the effect, and what it sent. If it sent nothing,
// that view may be one node's.
func (c *Client) ensure(ctx context.Context, l *reading.Ledger, key reading.Key, call idempotentCall) (*reading.View, *attempts, error) {
	account, sent := accountOf(key), new(attempts)
	if account.Key == nil {
		return nil, sent, reading.Refuse("the smart account %s has no Key to send its transactions", account.Account)
	}
	payer, leave := c.payerOf(l, account.Key)
	defer leave()

	job := txmgr.Job{
		Done: func(_ context.Context, head ethrpc.Header) (bool, error) {
			at, err := payer.viewAt(l, head)
			if err != nil {
				return false, err
			}
			sent.checked = at
			done, err := call.done(at)
			if done && err == nil && at.IsAlone && len(sent.hashes) > 0 {
				err = at.Behind // One node can invent the effect, so the others must come back.
			}
			return done, forEnsure(err)
		},
		Next: func(ctx context.Context, _ ethrpc.Header) (txmgr.Call, error) {
			next, err := sent.prepare(ctx, account, call)
			return next, forEnsure(err)
		},
		Signed: sent.note, Replace: c.replacePolicy(), Trouble: c.reportTrouble, Taken: call.taken,
	}
	if call.trouble != nil {
		job.Trouble = call.trouble
	}
	if call.final != nil {
		job.Final = func(context.Context, ethrpc.Header, uint64) (bool, error) { return call.final(sent.checked) }
	}
	if _, err := txmgr.Ensure(ctx, payer.account, job); err != nil {
		return nil, sent, sent.explain(err)
	}
	return sent.checked, sent, nil
}

// reportTrouble leaves out a wait for another payment's approval. If that is stuck, the other payment says why.
func (c *Client) reportTrouble(err error) {
	if c.Settings.Trouble != nil && !errors.Is(err, errAwaitsApproval) {
		c.Settings.Trouble(err)
	}
}

func (c *Client) replacePolicy() txmgr.Policy {
	if c.Settings.KeepPending {
		return txmgr.ReplaceNever
	}
	return txmgr.ReplaceStuck
}

// forEnsure says which errors end a call, and which pass by themselves.
func forEnsure(err error) error {
	switch {
	case errors.Is(err, reading.ErrRefused):
		return txmgr.Stop(err)
	case errors.Is(err, reading.ErrMoved):
		return txmgr.Stop(reading.Refuse("%w", err))
	case reading.HasReason(err, ethrpc.Moved) || errors.Is(err, errBurstSpent) || errors.Is(err, errAwaitsApproval) || errors.Is(err, errBehindCheck):
		return txmgr.Later(err)
	}
	return err
}

// prepare returns the call by which an account's key takes the next step.
func (a *attempts) prepare(ctx context.Context, account SmartAccount, call idempotentCall) (_ txmgr.Call, err error) {
	if account.Execute == nil {
		return txmgr.Call{}, reading.Refuse("the smart account %s has no Execute function, so it can only Authorize", account.Account)
	}
	if a.step, err = call.next(a.checked); err != nil {
		return txmgr.Call{}, err
	}
	if a.step.isFirst {
		a.sponsored = sponsorship{}
	}
	if err := a.sponsored.checkFailures(ctx, a.checked, account.Key.Address(), a.step.isBatch); err != nil {
		return txmgr.Call{}, err
	}
	inner := a.step.Call
	if inner.Value == nil {
		inner.Value = new(big.Int)
	}
	outer, err := account.Execute(ctx, inner)
	if err != nil {
		return txmgr.Call{}, fmt.Errorf("prepare the call by %s: %w", account.Account, err)
	}
	return txmgr.Call{To: &outer.To, Value: outer.Value, Data: outer.Data, Gas: a.step.gas, RunGas: a.step.runGas, SpareGas: tariff.At(a.checked.Head).Of(tariff.Spare.Plus(a.step.spare))}, nil
}

func (a *attempts) note(tx *types.Transaction) error {
	if a.step.isApproval {
		a.isApproved = true
		return nil
	}
	if a.step.isSponsored {
		if err := a.sponsored.add(tx); err != nil {
			return err
		}
	}
	if a.step.signed != nil {
		a.step.signed(tx.Nonce())
	}
	a.hashes = append(a.hashes, tx.Hash())
	return nil
}

// explain words the error that ended a call, so that only one that sent nothing says so.
func (a *attempts) explain(err error) error {
	switch {
	case !txmgr.IsStop(err) && (len(a.hashes) > 0 || a.isApproved):
		return fmt.Errorf("%w: %w", reading.ErrUnconfirmed, err)
	case !txmgr.IsStop(err) || a.checked == nil:
		return err
	case errors.Is(err, reading.ErrRefused):
	case ethrpc.IsRevert(err):
		err = rejection(a.checked, err)
	default:
		err = refuseAt(a.checked, "%w on %s", err, a.checked.Title)
	}
	switch {
	case len(a.hashes) > 0:
		return refusedAgain(err)
	case a.isApproved:
		return refusedAfterApproval(err)
	}
	return reading.Doubted(err, a.checked.Behind)
}

// rejection returns the refusal for a trial run that reverted.
func rejection(v *reading.View, revert error) error {
	return refuseAt(v, "%s would reject it: %w", v.Title, bridge.Explain(revert))
}

// refuseAt returns a refusal that rests on the view's block, and names it.
func refuseAt(v *reading.View, format string, args ...any) error {
	return reading.Refuse("%w (as of %s block %d)", fmt.Errorf(format, args...), v.Title, v.Head.Number)
}
