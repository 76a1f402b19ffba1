package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/service"
)

const (
	// lifetimeSecs is how long a signed command stays valid. Each new transaction of the command starts that time again.
	lifetimeSecs = 15 * 60
	// maxNonces is how many nonces a command tries, while its transactions revert or others of its key take their place.
	maxNonces = 8
)

var errHistoryMoved = errors.New("since this was planned, another command has run, or a reorg has dropped an earlier one")

// pendingTx is one command, with what has been sent for it.
type pendingTx struct {
	command
	// mark is a random address, which sets a transaction without an executor apart from those of every other run.
	mark types.AccessList
	// sent has the transactions with the present nonce, and lostNonces counts the nonces before it.
	sent       types.Transactions
	lostNonces int
	// hash is that of the transaction which succeeded, for a command without an executor.
	hash common.Hash

	block   uint64 // in which most nodes show it, or zero
	isFinal bool
}

func newPendingTx(c command) *pendingTx {
	tx := &pendingTx{command: c}
	if !c.holder.IsExecutor {
		tx.mark = types.AccessList{{Address: common.BytesToAddress([]byte(rand.Text()))}}
	}
	return tx
}

// nodes returns the nodes to send through. An urgent command goes out through however few are left.
func (tx *pendingTx) nodes() ethrpc.Nodes {
	if contract := tx.contract(); tx.isUrgent() {
		return contract.Nodes.Overtaking(contract.Fresh.MaxAge)
	}
	return tx.contract().Nodes
}

func (tx *pendingTx) name() string {
	if tx.holder.IsExecutor {
		return "command " + tx.id.Hex()
	}
	return "transaction " + tx.hash.Hex()
}

func (tx *pendingTx) wrap(err error) error {
	return fmt.Errorf("%s: %s: %w", tx.contract(), tx.summary(), err)
}

func (tx *pendingTx) unconfirmed(why error) error {
	if len(tx.sent) == 0 {
		return why
	}
	return fmt.Errorf("transaction %s is unconfirmed; check with `trestle admin status`: %w", tx.sent[len(tx.sent)-1].Hash(), why)
}

// ranAt returns the block in which the command ran on head's branch, or zero.
func (tx *pendingTx) ranAt(ctx context.Context, branch ethrpc.Client, head ethrpc.Header) (uint64, error) {
	if tx.holder.IsExecutor {
		return bridge.View(ctx, branch, tx.holder.Address, head.Hash, bridge.Executor.PackRanAt(tx.id), bridge.Executor.UnpackRanAt)
	}
	receipt, err := branch.Receipt(ctx, tx.hash)
	if errors.Is(err, ethrpc.ErrNotFound) || err == nil && !receipt.Succeeded {
		return 0, nil
	}
	return receipt.Block, err
}

// isHeardOf reports whether the nodes that the command was sent through still show that it ran.
func (tx *pendingTx) isHeardOf(ctx context.Context) bool {
	head, err := tx.nodes().Head(ctx)
	if err != nil {
		return false
	}
	block, _ := tx.ranAt(ctx, ethrpc.Linked(tx.nodes(), head), head)
	return block != 0
}

// job has the command take only its key's first free nonce. Whatever that releases from the mempool is harmless, since the
// executor refuses a command that is out of order.
func (s *sender) job(tx *pendingTx) txmgr.Job {
	contract := tx.contract()
	job := txmgr.Job{
		Once: true, Earlier: tx.sent, MayIdle: contract.mayIdle(),
		Next: func(_ context.Context, head ethrpc.Header) (txmgr.Call, error) {
			to, data := tx.encode(max(head.Time, unix(contract.Fresh.Time())) + lifetimeSecs)
			if tx.isPause() && !tx.holder.IsExecutor && tx.lostNonces > 0 {
				data = tx.calls[0].pauseAgain
			}
			return txmgr.Call{To: to, Data: data, AccessList: tx.mark, SpareGas: tariff.At(head).Of(tariff.Spare) + tx.minGas()}, nil
		},
		Trouble: func(why error) {
			if _, isBlocked := errors.AsType[*txmgr.BlockedError](why); isBlocked { // The operator can act on this, so it is said at once.
				s.say("Still trying: %s: %v", contract, why)
			} else {
				s.explain(contract, why)
			}
		},
	}
	if tx.holder.IsExecutor {
		job.Done = func(ctx context.Context, head ethrpc.Header) (bool, error) {
			block, err := tx.ranAt(ctx, tx.nodes(), head)
			return block != 0, err
		}
	}
	if tx.isPause() {
		job.Replace, job.IsUrgent = txmgr.ReplaceAtOnce, true
	} else if s.ReplacePending {
		job.Replace = txmgr.ReplaceStuck
	}
	return job
}

// ensure returns once the nodes that a command is sent through show that it ran.
func (s *sender) ensure(ctx context.Context, tx *pendingTx) error {
	for {
		result, err := txmgr.Ensure(ctx, s.account(tx), s.job(tx))
		tx.sent, tx.hash = result.Sent, result.Tx
		_, isGap := errors.AsType[*txmgr.GapError](err)
		at := premise{tx.contract(), result.Head}
		switch revert, _ := errors.AsType[bridge.Revert](bridge.Explain(err)); {
		case err == nil:
			if created := tx.calls[0].created; created != nil {
				created(crypto.CreateAddress(s.Key.Address(), tx.sent[0].Nonce()))
			}
			return nil
		case revert.Name == "HistoryMoved":
			return fmt.Errorf("not made%s: %w. See `trestle admin status`, and run this again if it is still wanted", asOf(at), errHistoryMoved)
		case revert.Name == "NotMonitor":
			return fmt.Errorf("that takes a monitor's key or the admin's, or the guardian's unless the ends are of release 0.3.0 or before: %w", revert)
		case isGap || errors.Is(err, txmgr.ErrNonceTaken):
			// SECURITY: without an executor, nothing would refuse a second copy.
			if tx.lostNonces++; tx.lostNonces == maxNonces || !tx.holder.IsExecutor && !tx.isPause() {
				return tx.unconfirmed(fmt.Errorf("%w whether the call will be made%s: %w", ethrpc.ErrCannotTell, asOf(at), err))
			}
			tx.sent = nil
		case tx.lostNonces > 0 && !txmgr.IsStop(err) && service.Sleep(ctx, pollEvery): // A command that has gone out outlasts a node's failure.
			s.explain(at.contract, err)
		default:
			return tx.unconfirmed(bridge.Explain(err))
		}
	}
}
