package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/keys"
)

const (
	// A transaction that is still pending after this many blocks is replaced with a fee bump.
	bumpAfterBlocks = 3
	// spareGas covers storage that was warm or set when gas was estimated, and is not when the call runs.
	spareGas  = 60_000
	minTipWei = params.GWei / 1_000
	// staleAfterBlocks is the age at which a block is too old to go on with, since most nodes keep only 128 states.
	staleAfterBlocks = 64
	// maxSponsoredFailures bounds what a sender can make its sponsor spend, by accepting its signature only in simulations.
	maxSponsoredFailures = 3
	// maxSponsoredNonces bounds that whatever the nodes say, since a revert whose receipt they deny looks like a lost nonce.
	maxSponsoredNonces = 10
)

// idempotentCall is a contract call whose effect can happen only once, so that a needless retry costs only gas.
type idempotentCall struct {
	// done checks the ledger for the effect. A receipt cannot tell, because any of several attempts may have succeeded.
	done func(*view) (bool, error)
	// next returns what to send, at a block where done has just returned false.
	next func(ethrpc.Header) (step, error)
}

// step is the call that has the effect, or an approval that must come before it.
type step struct {
	Call
	isApproval bool
	spareGas   uint64 // how much more than its estimate this particular call may need
	// isSponsored means that somebody else's code may decide whether it succeeds.
	isSponsored bool
}

// attempts are the transactions sent for one idempotentCall.
type attempts struct {
	hashes  []common.Hash            // without approvals, which move no money
	byNonce map[uint64][]common.Hash // the same, if they are sponsored
	bumps   int
	// costLimit is the most that the node lets a transaction cost in gas, or nil if it has refused none for that.
	costLimit *big.Int
	// These describe the last attempt that a node accepted.
	nonce, block uint64
	accepted     bool
	last         *types.Transaction
	// blocked names an earlier transaction of the account that the last attempt waits for.
	blocked error
	// failed is the last attempt, if no node has said that it took it.
	failed *types.Transaction
}

// transact retries a call until it is done. It returns a look that shows the effect, and what it sent. If it sent nothing,
// that look may be one node's.
// Unlike a coordinator's account, a user's is shared with other programs, so each nonce comes from the mempool.
func (l *endpoint) transact(ctx context.Context, key Key, call idempotentCall) (*view, attempts, error) {
	sent := attempts{byNonce: map[uint64][]common.Hash{}}
	var seen common.Hash
	var wasAlone bool
	var lastErr error
	for {
		announced, _ := l.watched().Head(ctx)
		at, done, err := l.checkAtHead(ctx, func(at *view) (bool, error) {
			if at.isAlone != wasAlone { // What one node said of a block does not stand for the others.
				seen, wasAlone = common.Hash{}, at.isAlone
			}
			if at.head.Hash == seen {
				return false, nil
			}
			return call.done(at)
		})
		if done && err == nil {
			if !at.isAlone || len(sent.hashes) == 0 {
				return at, sent, nil
			}
			err = at.behind // One node can invent the effect, so the others must come back.
		}
		if err == nil && at.head.Hash != seen {
			sent.failed = nil
			if err = l.attempt(ctx, accountOf(key), call, at.head, &sent); err == nil || sent.failed != nil {
				seen = at.head.Hash
			}
		} else if err == nil && sent.failed != nil { // A ledger may make no block until it has a transaction.
			err = l.offer(ctx, sent.failed, at.head, &sent)
		}
		isRefusal := errors.Is(err, ErrRefused)
		lastErr = cmp.Or(err, lastErr)
		switch {
		case isRefusal && len(sent.hashes) > 0:
			return nil, sent, refusedAgain(err)
		case isRefusal && sent.accepted:
			return nil, sent, refusedAfterApproval(err)
		case isRefusal:
			return nil, sent, doubted(err, at.behind)
		case hasReason(err, ethrpc.Moved) || errors.Is(err, errBurstSpent): // These pass.
		case err != nil && len(sent.hashes) == 0 && sent.failed == nil && sent.bumps == 0 && sent.costLimit == nil && !sent.accepted:
			return nil, sent, err
		}
		for since, head := time.Now(), announced; head.Hash == announced.Hash && time.Since(since) < recheckEvery; head, _ = l.watched().Head(ctx) {
			if !sleep(ctx, pollEvery) {
				return nil, sent, fmt.Errorf("%w: %w", ErrUnconfirmed, errors.Join(ctx.Err(), lastErr, sent.blocked))
			}
		}
	}
}

// checkAtHead runs a check at the newest block. If that took so long that the block's state may soon be pruned, it
// runs the check again at a newer one.
func (l *endpoint) checkAtHead(ctx context.Context, check func(*view) (bool, error)) (at *view, done bool, err error) {
	for {
		before, _ := l.watched().Head(ctx)
		if at, err = l.lookToSend(ctx); err != nil {
			return nil, false, err
		}
		done, err = check(at)
		if after, _ := l.watched().Head(ctx); done || err != nil || after.Number < max(before.Number, at.head.Number)+staleAfterBlocks {
			return at, done, err
		}
	}
}

// attempt sends the call or bumps its fee, unless the last attempt was sent too recently.
func (l *endpoint) attempt(ctx context.Context, account SmartAccount, call idempotentCall, head ethrpc.Header, sent *attempts) error {
	key := account.Key
	included, err := ethrpc.Median(l.pool).Nonce(ctx, key.Address(), head.Hash)
	if err != nil {
		return err
	}
	outstanding := sent.accepted && included <= sent.nonce
	if sent.blocked = nil; outstanding && included < sent.nonce {
		sent.blocked = fmt.Errorf("it waits behind the transaction of %s with nonce %d, which a wallet can speed up or cancel", key.Address(), included)
	}
	if outstanding && head.Number < sent.block+bumpAfterBlocks {
		return nil
	}
	if sent.blocked != nil {
		l.speedUpEarlier(ctx, account, head, included, sent.nonce)
		if fine, err := l.awaitsOnlyItsTurn(ctx, key.Address(), sent.last, head); fine || err != nil {
			return err
		}
	}
	if account.Execute == nil {
		return refuse("the smart account %s has no Execute function, so it can only Authorize", account.Account)
	}
	next, err := call.next(head)
	if err != nil {
		return err
	}
	if next.isSponsored && l.keepsFailing(ctx, sent.byNonce, included) {
		return refuse("%w", ErrFailingAuthorization)
	}
	next.Value = cmp.Or(next.Value, new(big.Int))
	if next.Call, err = account.Execute(ctx, next.Call); err != nil {
		return fmt.Errorf("prepare the call by %s: %w", account.Account, err)
	}
	bumps := sent.bumps
	if outstanding {
		bumps++
	}
	unsigned, err := l.buildTx(ctx, key.Address(), next, head, bumps)
	if err != nil {
		return err
	}

	if sent.costLimit != nil {
		// If the limit does not cover the base fee, the full fee is offered, and the node's refusal says what is wrong.
		if most := new(big.Int).Div(sent.costLimit, bigOf(unsigned.Gas)); most.Cmp(head.BaseFee) > 0 && most.Cmp(unsigned.GasFeeCap) < 0 {
			if unsigned.GasFeeCap = most; most.Cmp(unsigned.GasTipCap) < 0 {
				unsigned.GasTipCap = most
			}
		}
	}

	l.sending.Lock()
	defer l.sending.Unlock()
	if unsigned.Nonce, err = l.nextNonce(ctx, key.Address()); err != nil {
		return err
	}
	if outstanding {
		unsigned.Nonce = min(unsigned.Nonce, sent.nonce) // Replace it, or fill a gap that a reorg left before it.
	}
	if next.isSponsored && sent.byNonce[unsigned.Nonce] == nil && len(sent.byNonce) >= maxSponsoredNonces {
		return refuse("%s has signed it with %d nonces, and may have paid for each, so check the nodes before you submit it again", key.Address(), maxSponsoredNonces)
	}
	tx, err := keys.SignTx(key, unsigned)
	if err != nil {
		return err
	}
	if !next.isApproval && !slices.Contains(sent.hashes, tx.Hash()) {
		sent.hashes = append(sent.hashes, tx.Hash())
		if next.isSponsored {
			sent.byNonce[tx.Nonce()] = append(sent.byNonce[tx.Nonce()], tx.Hash())
		}
	}
	hashes := l.pendingOf(key.Address())
	hashes.prune(included)
	hashes.add(tx)
	if err = l.offer(ctx, tx, head, sent); ethrpc.IsRefusal(err) {
		hashes.remove(tx)
	} else if err == nil && outstanding { // The node that took the last one may have kept it to itself.
		err = ethrpc.OverFeeCapOfMost(ctx, l.pool, tx)
	}
	switch { // A node that merely fails is no reason to pay more.
	case err == nil:
		sent.bumps = bumps
		if last, known := l.nonces.Load(key.Address()); !known || !outstanding || last.(uint64) <= tx.Nonce() {
			l.nonces.Store(key.Address(), tx.Nonce()+1)
		}
	case ethrpc.IsOverFeeCap(err):
		sent.costLimit = costUnder(err, unsigned.GasFeeCap, unsigned.Gas)
	case ethrpc.IsRefusal(err):
		sent.bumps++ // Another process may hold the nonce.
	}
	return err
}

// keepsFailing reports whether maxSponsoredFailures of the nonces that blocks have used went to a transaction that reverted.
// A receipt that cannot be read counts as a revert.
func (l *endpoint) keepsFailing(ctx context.Context, byNonce map[uint64][]common.Hash, included uint64) bool {
	if len(byNonce) < maxSponsoredFailures {
		return false
	}
	hasFailed := func(hash common.Hash) bool {
		receipt, err := ethrpc.Majority(l.pool).Receipt(ctx, hash)
		return (err == nil && !receipt.Succeeded) || (err != nil && !errors.Is(err, ethrpc.ErrNotFound) && ctx.Err() == nil)
	}
	failures := 0
	for _, nonce := range slices.Sorted(maps.Keys(byNonce)) {
		if nonce < included && slices.ContainsFunc(byNonce[nonce], hasFailed) {
			failures++
		}
	}
	return failures >= maxSponsoredFailures
}

// awaitsOnlyItsTurn reports whether a transaction is in the mempool, with no gap before it, and offers enough. A higher fee would be wasted.
func (l *endpoint) awaitsOnlyItsTurn(ctx context.Context, account common.Address, tx *types.Transaction, head ethrpc.Header) (bool, error) {
	next, err := l.nextNonce(ctx, account)
	if err != nil || next <= tx.Nonce() {
		return false, err
	}
	tip, err := ethrpc.Median(l.pool).SuggestTip(ctx)
	return err == nil && offersEnough(tx, tip, head), err
}

func (l *endpoint) offer(ctx context.Context, tx *types.Transaction, head ethrpc.Header, sent *attempts) error {
	if err := ethrpc.Median(l.pool).Send(ctx, tx); err != nil && !ethrpc.IsAlreadyKnown(err) {
		sent.failed = tx
		return err
	}
	sent.nonce, sent.block, sent.accepted, sent.last, sent.failed = tx.Nonce(), head.Number, true, tx, nil
	return nil
}

// buildTx estimates the call's gas and prices it. It raises the fee by half for each bump.
func (l *endpoint) buildTx(ctx context.Context, from common.Address, call step, head ethrpc.Header, bumps int) (*types.DynamicFeeTx, error) {
	var balance, tip *big.Int
	err := l.pool.Parallel(ctx,
		func(ctx context.Context) (err error) {
			balance, err = ethrpc.Median(l.pool).Balance(ctx, from, head.Hash)
			return err
		},
		func(ctx context.Context) (err error) { tip, err = ethrpc.Median(l.pool).SuggestTip(ctx); return err })
	if err != nil {
		return nil, err
	}
	value := cmp.Or(call.Value, new(big.Int))
	if balance.Cmp(value) <= 0 {
		return nil, refuse("%s has no coin on %s to pay for gas and fees", from, l.name)
	}
	gas, err := l.estimate(ctx, ethereum.CallMsg{From: from, To: &call.To, Data: call.Data, Value: value}, head)
	if err != nil {
		return nil, err
	}

	limit := new(big.Int).Mul(bigOf(l.maxFeeGwei), big.NewInt(params.GWei))
	if head.BaseFee.Cmp(limit) > 0 {
		return nil, refuse("gas on %s costs more than the %d gwei that max_fee_gwei allows", l.name, l.maxFeeGwei)
	}
	tip.Add(tip, big.NewInt(minTipWei))
	feeCap := new(big.Int).Add(tip, new(big.Int).Lsh(head.BaseFee, 1))
	for _, price := range []*big.Int{tip, feeCap} {
		for range bumps {
			price.Add(price, new(big.Int).Rsh(price, 1))
		}
		if price.Cmp(limit) > 0 {
			price.Set(limit)
		}
	}
	unsigned := &types.DynamicFeeTx{
		ChainID: bigOf(l.ChainID), GasTipCap: tip, GasFeeCap: feeCap, Gas: gas + call.spareGas, To: &call.To, Value: value, Data: call.Data,
	}
	if cost := types.NewTx(unsigned).Cost(); balance.Cmp(cost) < 0 {
		return nil, refuse("%s has %s wei on %s, and gas may cost %s", from, balance, l.name, cost)
	}
	return unsigned, nil
}

// estimate runs a call at the block where done returned false, so a revert cannot mean that the call is already done.
func (l *endpoint) estimate(ctx context.Context, call ethereum.CallMsg, head ethrpc.Header) (uint64, error) {
	gas, err := ethrpc.Median(l.pool).EstimateGas(ctx, call, head.Hash)
	if ethrpc.IsRevert(err) {
		return 0, refuse("%s would reject it: %w", l.name, bridge.Explain(err))
	}
	return gas + gas/8 + spareGas, err
}

// nextNonce is the first nonce that neither a block nor the mempool has used.
func (l *endpoint) nextNonce(ctx context.Context, account common.Address) (uint64, error) {
	stored, _ := l.nonces.Load(account)
	expected, _ := stored.(uint64)
	return l.pool.NextNonce(ctx, account, expected)
}
