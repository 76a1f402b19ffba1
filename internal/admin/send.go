package admin

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/internal/txmgr"
)

// outbidAfter is how many blocks may pass a transaction over before it is offered again for more.
const outbidAfter = 3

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
	if err == nil && !outcome.Succeeded {
		err = fmt.Errorf("transaction %s reverted in block %d: run this again to see why", hash, outcome.Block)
	}
	if err != nil {
		return "", fmt.Errorf("%s: %s: %w", call.End.Name, call.Summary, err)
	}
	return fmt.Sprintf("%s: done in block %d, transaction %s: %s", call.End.Name, outcome.Block, hash, call.Summary), nil
}

func (o Options) include(ctx context.Context, call Call) (common.Hash, chain.Outcome, error) {
	end := call.End
	// The estimate is also a rehearsal: a call that would revert is never sent.
	gas, err := chain.Request[hexutil.Uint64](ctx, end.nodes, "eth_estimateGas",
		map[string]any{"from": o.Key.Address(), "to": end.Bridge.Bridge, "input": hexutil.Bytes(call.Data)})
	if err != nil {
		return common.Hash{}, chain.Outcome{}, chain.Explain(err)
	}

	offers := offers{call: call, gas: uint64(gas + gas/4), sender: txmgr.New(end.Ledger, end.ChainID, o.Key, o.MaxFeeGwei)}
	if err := offers.renew(ctx); err != nil {
		return common.Hash{}, chain.Outcome{}, err
	}
	for service.Sleep(ctx, pollEvery) {
		for _, sent := range offers.sent {
			if outcome, err := end.Ledger.Outcome(ctx, sent.Hash); err == nil {
				return sent.Hash, outcome, nil
			}
		}
		// An offer stands, so a node's passing trouble is no reason to give up.
		if err = offers.renew(ctx); errors.Is(err, errNonceTaken) {
			break
		}
	}
	return common.Hash{}, chain.Outcome{}, fmt.Errorf("transaction %s is unconfirmed; check with `trestle admin status`: %w",
		offers.sent[len(offers.sent)-1].Hash, errors.Join(ctx.Err(), err))
}

var errNonceTaken = errors.New("another transaction of this key took its nonce")

// offers are the versions of one transaction, which share a nonce.
type offers struct {
	call   Call
	gas    uint64
	sender *txmgr.Sender
	sent   []txmgr.Sent
	since  uint64 // the block at which the last was made
	used   bool   // the nonce has been seen used
}

// renew makes the first offer, and a higher one whenever the last has been passed over for too long.
func (o *offers) renew(ctx context.Context) error {
	head, err := o.call.End.Ledger.Head(ctx)
	if err != nil || len(o.sent) > 0 && head.Number < o.since+outbidAfter {
		return err
	}
	included, err := o.sender.Observe(ctx, head)
	if err != nil {
		return err
	}
	if len(o.sent) > 0 {
		switch nonce := o.sent[0].Nonce; {
		case included > nonce && o.used:
			return errNonceTaken
		case included != nonce: // Its receipt may be a moment late, or a reorg has yet to bring back the one before.
			o.since, o.used = head.Number, included > nonce
			return nil
		}
		o.sender.Abandon()
		o.sender.Outbid()
	}
	sent, err := o.sender.Send(ctx, o.call.End.Bridge.Bridge, o.call.Data, o.gas)
	if err == nil {
		o.sent, o.since = append(o.sent, sent), head.Number
	}
	return err
}
