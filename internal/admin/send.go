package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/internal/txmgr"
)

const (
	// bumpAfter is how many blocks a transaction may wait before its fee is bumped.
	bumpAfter = 3
	// maxNonces is how many nonces a call tries while other transactions of its key take them.
	maxNonces = 8
)

func (o Options) sendInOrder(ctx context.Context, calls []Call) error {
	for _, call := range calls {
		done, err := o.transact(ctx, call)
		if err != nil {
			return err
		}
		o.say("%s", done)
	}
	return nil
}

func (o Options) sendTogether(ctx context.Context, calls []Call) error {
	var (
		sending  sync.WaitGroup
		mu       sync.Mutex
		failures []error
	)
	for _, call := range calls {
		sending.Go(func() {
			done, err := o.transact(ctx, call)
			mu.Lock()
			defer mu.Unlock()
			if failures = append(failures, err); err == nil {
				o.say("%s", done)
			}
		})
	}
	sending.Wait()
	return errors.Join(failures...)
}

// transact returns once the call has succeeded in a block, with a line that says so.
func (o Options) transact(ctx context.Context, call Call) (string, error) {
	hash, outcome, err := o.include(ctx, call)
	// Two commands may share a key, as `cancel-all --watch` and `replace` do while a stolen admin is removed.
	for tried := 1; errors.Is(err, errNonceTaken) && tried < maxNonces; tried++ {
		hash, outcome, err = o.include(ctx, call)
	}
	if err == nil && !outcome.Succeeded {
		err = fmt.Errorf("transaction %s reverted in block %d: run this again to see why", hash, outcome.Block)
	}
	if err != nil {
		return "", fmt.Errorf("%s: %s: %w", call.Contract.Side, call.Summary, err)
	}
	return fmt.Sprintf("%s: done in block %d, transaction %s: %s", call.Contract.Side, outcome.Block, hash, call.Summary), nil
}

func (o Options) include(ctx context.Context, call Call) (common.Hash, ethrpc.Receipt, error) {
	contract := call.Contract
	if !call.overtakes {
		contract.awaitIdleKey(ctx, o.Key.Address())
	}
	// The estimate also simulates the call, so a call that would revert is never sent.
	gas, err := ethrpc.Request[hexutil.Uint64](ctx, contract.nodes, "eth_estimateGas",
		map[string]any{"from": o.Key.Address(), "to": call.To, "input": hexutil.Bytes(call.Data)})
	if err != nil {
		return common.Hash{}, ethrpc.Receipt{}, bridge.Explain(err)
	}

	tx := pendingTx{call: call, gas: max(uint64(gas+gas/4), call.MinGas), sender: txmgr.New(contract.RPC, contract.ChainID, o.Key, o.MaxFeeGwei)}
	if err := tx.sendOrBump(ctx); err != nil {
		return common.Hash{}, ethrpc.Receipt{}, err
	}
	for service.Sleep(ctx, pollEvery) {
		absent := true
		for _, sent := range tx.sent {
			outcome, err := contract.RPC.Receipt(ctx, sent.Hash)
			if err == nil {
				return sent.Hash, outcome, nil
			}
			absent = absent && errors.Is(err, ethrpc.ErrNotFound)
		}
		// The transaction may be in the mempool, so a transient error is no reason to give up.
		if err = tx.sendOrBump(ctx); errors.Is(err, errNonceTaken) && absent {
			break
		}
	}
	return common.Hash{}, ethrpc.Receipt{}, fmt.Errorf("transaction %s is unconfirmed; check with `trestle admin status`: %w",
		tx.sent[len(tx.sent)-1].Hash, cmp.Or(ctx.Err(), err))
}

// awaitIdleKey lets a transaction that the account already has in the mempool be included, so that two commands with one
// key do not replace each other's transactions for ever. One that is still there after bumpAfter blocks is stuck, and the
// caller goes on to replace it. An error also ends the wait, since the caller's next request will report it.
func (c *Contract) awaitIdleKey(ctx context.Context, account common.Address) {
	first, err := c.RPC.Head(ctx)
	for head := first; err == nil && head.Number < first.Number+bumpAfter; head, err = c.RPC.Head(ctx) {
		included, err := c.RPC.Nonce(ctx, account, head.Hash)
		if err != nil {
			return
		}
		pending, err := ethrpc.Request[hexutil.Uint64](ctx, c.nodes, "eth_getTransactionCount", account, "pending")
		if err != nil || uint64(pending) <= included || !service.Sleep(ctx, pollEvery) {
			return
		}
	}
}

var errNonceTaken = errors.New("another transaction of this key took its nonce")

// pendingTx is one transaction with its fee bumps, which all share a nonce.
type pendingTx struct {
	call   Call
	gas    uint64
	sender *txmgr.Sender
	sent   []txmgr.Sent
	since  uint64 // the head at the last send
	used   bool   // a block has been seen to use the nonce
}

// sendOrBump sends the transaction, and bumps its fee whenever it has waited for bumpAfter blocks.
func (tx *pendingTx) sendOrBump(ctx context.Context) error {
	head, err := tx.call.Contract.RPC.Head(ctx)
	if err != nil || len(tx.sent) > 0 && head.Number < tx.since+bumpAfter {
		return err
	}
	included, err := tx.sender.Observe(ctx, head)
	if err != nil {
		return err
	}
	if len(tx.sent) > 0 {
		switch nonce := tx.sent[0].Nonce; {
		case included > nonce && tx.used:
			return errNonceTaken
		case included != nonce: // The receipt may be late, or a reorg may have removed the previous transaction.
			tx.since, tx.used = head.Number, included > nonce
			return nil
		}
		tx.sender.Abandon()
		tx.sender.BumpFee()
	}
	sent, err := tx.sender.Send(ctx, tx.call.To, tx.call.Data, tx.gas)
	if err == nil {
		tx.sent, tx.since = append(tx.sent, sent), head.Number
	}
	return err
}
