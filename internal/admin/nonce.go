package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/txmgr"
)

// The contracts would run a call twice, so every transaction of a call has one nonce. This file says what becomes of a call
// whose nonce is taken, or which waits behind another.

const (
	// receiptWithin is how many blocks a receipt may be late, and idleReceiptWithin how long on a ledger that idles.
	receiptWithin     = 12
	idleReceiptWithin = 30 * time.Second
	// maxNonces is how many nonces an urgent call tries while other transactions of its key take them.
	maxNonces = 8
	// withdrawWithin is how long a command that has been interrupted goes on, to withdraw its calls.
	withdrawWithin = 10 * time.Second
)

var errEarlierDropped = errors.New("a reorg has dropped an earlier call of this command")

// pendingTx is one call, with every transaction that has been sent for it.
type pendingTx struct {
	Call
	// previous is the command's last call on the same ledger, or nil.
	previous *pendingTx
	// mark is a random address, which sets a timelocked call's transactions apart from those of every other command.
	mark types.AccessList

	attempt
	// formerNonces counts the attempts that an urgent call has given up.
	formerNonces int

	// receipt is set while most nodes show it.
	receipt *ethrpc.Receipt
	isFinal bool
}

// attempt is what has become of a call with one nonce.
type attempt struct {
	gas  uint64
	sent types.Transactions
	hash *common.Hash // of the transaction that the job last saw succeed
	// lost is when the nonce was first seen to be used, without a receipt.
	lostBlock uint64
	lostAt    time.Time
	// isStranded means that the transaction waits behind a nonce that nothing holds.
	isStranded bool
	// reclaims means that the call may outbid another program's transaction that has its nonce.
	reclaims bool
}

func newPendingTx(call Call, earlier []*pendingTx) *pendingTx {
	tx := &pendingTx{Call: call}
	for _, other := range earlier {
		if other.Contract == call.Contract {
			tx.previous = other
		}
	}
	// SECURITY: through nodes that lag, this could be the very transaction that an earlier command sent, and get its receipt.
	// The contracts ignore what follows a call's arguments, but hash all of a timelocked call's data. So those differ in their access list.
	if call.timelock == nil {
		tx.Data = append(slices.Clip(call.Data), rand.Text()[:8]...)
	} else {
		tx.mark = types.AccessList{{Address: common.BytesToAddress([]byte(rand.Text()))}}
	}
	return tx
}

func (c Call) isUrgent() bool { return c.isMoot != nil }

// nodes returns the nodes to send through. An urgent call goes out through however few are left.
func (c Call) nodes() *ethrpc.Quorum {
	if c.isUrgent() {
		return c.Contract.Nodes.Overtaking(c.Contract.Fresh.MaxAge)
	}
	return c.Contract.Nodes
}

func (tx *pendingTx) nonce() uint64 { return tx.sent[0].Nonce() }

func (tx *pendingTx) startAfresh() { tx.attempt, tx.formerNonces = attempt{}, tx.formerNonces+1 }

// followsOwn reports whether an earlier call of the command has that nonce or a later one.
func (tx *pendingTx) followsOwn(nonce uint64) bool {
	return tx.previous != nil && nonce <= tx.previous.nonce()
}

func (tx *pendingTx) wrap(err error) error {
	return fmt.Errorf("%s: %s: %w", tx.Contract.Side, tx.Summary, err)
}

func (tx *pendingTx) unconfirmed(why error) error {
	if len(tx.sent) == 0 {
		return why
	}
	return fmt.Errorf("transaction %s is unconfirmed; check with `trestle admin status`: %w", tx.sent[len(tx.sent)-1].Hash(), why)
}

// isHeardOf reports whether the nodes that the call was sent through still show it in a block.
func (tx *pendingTx) isHeardOf(ctx context.Context) bool {
	if tx.hash == nil {
		return false
	}
	head, err := tx.nodes().Head(ctx)
	if err == nil {
		_, err = tx.nodes().At(head).Receipt(ctx, *tx.hash)
	}
	return err == nil
}

// next returns the call's transaction. The estimate also simulates it, so a call that would revert is never sent.
func (tx *pendingTx) next(ctx context.Context, from common.Address, head ethrpc.Header) (txmgr.Call, error) {
	if tx.gas == 0 {
		gas, err := tx.nodes().EstimateGas(ctx, ethereum.CallMsg{From: from, To: &tx.To, Data: tx.Data}, head.Hash)
		if ethrpc.IsRevert(err) {
			return txmgr.Call{}, txmgr.Stop(bridge.Explain(err))
		} else if err != nil {
			return txmgr.Call{}, err
		}
		gas += uint64(len(tx.mark)) * params.TxAccessListAddressGas
		tx.gas = max(gas+gas/4, tx.MinGas)
	}
	return txmgr.Call{To: &tx.To, Data: tx.Data, AccessList: tx.mark, Gas: tx.gas}, nil
}

// ensure runs a call's job, which sets tx.hash if it succeeds. Otherwise a nil error means that it should be run again.
func (s *sender) ensure(ctx context.Context, tx *pendingTx) error {
	if tx.hash = nil; tx.isStranded && s.staysStranded(ctx, tx) {
		return nil
	}
	running, interrupt := context.WithCancelCause(ctx)
	defer interrupt(nil)
	job := txmgr.Job{
		Once: true, Earlier: tx.sent, MayIdle: tx.Contract.mayIdle(),
		Next: func(ctx context.Context, head ethrpc.Header) (txmgr.Call, error) {
			return tx.next(ctx, s.Key.Address(), head)
		},
		Signed: func(signed *types.Transaction) error {
			if len(tx.sent) == 0 && tx.followsOwn(signed.Nonce()) {
				return errEarlierDropped
			}
			return nil
		},
		Trouble: func(why error) {
			blocked, isBlocked := errors.AsType[*txmgr.BlockedError](why)
			switch {
			case !isBlocked:
				s.explain(tx.Contract, why)
			case tx.followsOwn(blocked.Nonce) || s.mayClear(tx, blocked.Nonce, blocked.Nonce+1):
				interrupt(blocked)
			default: // The operator can act on this, so it is said at once.
				s.say("Still trying: %s: %v", tx.Contract.Side, blocked)
			}
		},
	}
	if tx.overtakes || tx.reclaims {
		job.Replace = txmgr.ReplaceAtOnce
	}
	result, err := txmgr.Ensure(running, s.account(tx.Call), job)
	if tx.sent = result.Sent; running.Err() != nil && err != nil {
		err = context.Cause(running)
	}

	gap, isGap := errors.AsType[*txmgr.GapError](err)
	blocked, isBlocked := errors.AsType[*txmgr.BlockedError](err)
	switch {
	case err == nil:
		tx.hash, tx.lostAt = &result.Tx, time.Time{}
		return nil
	case errors.Is(err, errEarlierDropped), isGap && tx.followsOwn(gap.Free), isBlocked && tx.followsOwn(blocked.Nonce):
		return nil
	case errors.Is(err, txmgr.ErrNonceTaken):
		return s.onNonceTaken(ctx, tx, result.Head)
	case errors.Is(err, txmgr.ErrReverted):
		return fmt.Errorf("%w: run this again to see why", err)
	case isGap:
		return s.onGap(ctx, tx, gap.Free)
	case isBlocked && (s.mayClear(tx, blocked.Nonce, blocked.Nonce+1) || s.ReplacePending && len(tx.sent) == 0):
		s.say("%s: replacing the pending transaction with nonce %d", tx.Contract.Side, blocked.Nonce)
		if tx.reclaims = len(tx.sent) > 0 && tx.nonce() == blocked.Nonce; tx.reclaims {
			return nil
		}
		if err = s.account(tx.Call).Put(ctx, blocked.Nonce, txmgr.EmptyCall()); err == nil {
			return nil
		}
	case tx.formerNonces > 0 && !txmgr.IsStop(err) && ctx.Err() == nil: // A call that has gone out once outlasts a node's failure.
		s.explain(tx.Contract, err)
		return nil
	}
	return tx.unconfirmed(err)
}

// mayClear reports whether a call may replace the transactions ahead of it, from one nonce up to another. Those of the command's
// earlier steps need no flag.
func (s *sender) mayClear(tx *pendingTx, from, upTo uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for from < upTo && s.own[ownNonce{tx.Contract, from}] {
		from++
	}
	return tx.overtakes || !tx.staysBehind && (s.ReplacePending || from == upTo)
}

// onNonceTaken waits for a receipt that may be late, and then gives up. An urgent call goes on with a new nonce as soon as a
// block shows that it is needed.
//
// SECURITY: the nonce may have gone to this very call, or a reorg may yet give it back.
func (s *sender) onNonceTaken(ctx context.Context, tx *pendingTx, head ethrpc.Header) error {
	contract := tx.Contract
	if tx.lostAt.IsZero() {
		tx.lostBlock, tx.lostAt = head.Number, contract.Fresh.Time()
	}
	isLate := head.Number >= tx.lostBlock+receiptWithin
	if tx.isUrgent() {
		r := contract.readAt(ctx, tx.nodes(), head, nil)
		isNeeded := r.err != nil || !tx.isMoot(r) || r.err != nil
		if isNeeded && tx.formerNonces < maxNonces-1 {
			tx.startAfresh()
			return s.ensure(ctx, tx)
		}
		// SECURITY: nodes that lag may show an earlier command's pause, and have yet to show the resume that ended it.
		isLate = isNeeded || isLate && int64(head.Time) > tx.lostAt.Add(ethrpc.DefaultMaxAhead).Unix()
	}
	if isLate || contract.mayIdle() && contract.Fresh.Time().Sub(tx.lostAt) >= idleReceiptWithin {
		return fmt.Errorf("%w whether the call was made: its nonce %d is used, and it has no receipt%s. Check with `trestle admin status`",
			ethrpc.ErrCannotTell, tx.nonce(), asOf(premise{contract, head}))
	}
	return nil
}

// onGap deals with a call that waits behind the free nonce of an earlier command's, which a reorg has dropped and nobody sends again.
//
// SECURITY: the call cannot just move to the free nonce. Its old copy would stay in the mempool, and undo a later command.
func (s *sender) onGap(ctx context.Context, tx *pendingTx, free uint64) error {
	const dropped = "a reorg has dropped an earlier transaction of this key"
	contract, account := tx.Contract, s.account(tx.Call)
	switch {
	case s.mayClear(tx, free, tx.nonce()):
		s.say("%s: %s. All that wait before this call are being replaced, and one may be a pause: "+
			"see in `trestle admin status` what is missing, and run that command again", contract.Side, dropped)
		// SECURITY: the lowest nonce comes last, since it releases whatever still waits above it, such as a resume. A pause undoes that.
		for above := tx.nonce(); above > free; above-- {
			if err := account.Put(ctx, above-1, txmgr.EmptyCall()); err != nil && !tx.overtakes {
				s.explain(contract, err)
				break
			}
		}
	case tx.isUrgent():
		if err := account.Put(ctx, tx.nonce(), txmgr.EmptyCall()); err != nil {
			s.explain(contract, err)
		} else {
			tx.startAfresh()
		}
	case tx.staysBehind:
		tx.isStranded = true
		return errors.New(dropped + ", and this one was behind it: see in `trestle admin status` what is missing, run that command again, and then this one")
	default:
		tx.isStranded = true
		s.say("%s: %s, with nonce %d, and the call to %s waits behind it. Leave this running, see in `trestle admin status` what is missing, "+
			"and run that command again. Only a command that was given --replace-pending fills such a gap by itself", contract.Side, dropped, free, tx.Summary)
	}
	return nil
}

// staysStranded reports whether a nonce before the call's is still free.
func (s *sender) staysStranded(ctx context.Context, tx *pendingTx) bool {
	nodes := tx.Contract.Nodes
	head, err := nodes.Head(ctx)
	if err == nil {
		var included uint64
		included, err = nodes.Nonce(ctx, s.Key.Address(), head.Hash)
		tx.isStranded = err != nil || included < tx.nonce()
	}
	s.explain(tx.Contract, err)
	return tx.isStranded
}

// withdrawStranded replaces each call that a command leaves behind a gap, and those after it, with an empty transaction.
//
// SECURITY: if such a call stayed in the mempool, it would follow whatever the key sends next.
func (s *sender) withdrawStranded(ctx context.Context, txs []*pendingTx) (failures error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawWithin)
	defer cancel()
	stranded := map[*Contract]bool{}
	for _, tx := range txs {
		if stranded[tx.Contract] = stranded[tx.Contract] || tx.isStranded; !stranded[tx.Contract] || len(tx.sent) == 0 {
			continue
		}
		if err := s.account(tx.Call).Put(ctx, tx.nonce(), txmgr.EmptyCall()); err != nil {
			failures = errors.Join(failures, fmt.Errorf("the call to %s could not be withdrawn, so pause again first: %w", tx.Summary, err))
		} else {
			s.say("%s: withdrew the call to %s", tx.Contract.Side, tx.Summary)
		}
	}
	return failures
}
