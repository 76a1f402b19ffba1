package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/internal/txmgr"
	"trestle.example/trestle/transfer"
)

// sender sends the calls of one command. Calls on different ledgers may be sent at the same time.
type sender struct {
	Options

	mu        sync.Mutex
	accounts  map[accountKey]*txmgr.Account
	explained map[*Contract]time.Time
	written   transfer.MinBlock
	// own has the nonces that the command has used.
	own map[ownNonce]bool
}

type ownNonce struct {
	contract *Contract
	nonce    uint64
}

type accountKey struct {
	contract *Contract
	isUrgent bool
}

func newSender(options Options) *sender {
	options.Out = &lockedWriter{to: options.Out}
	return &sender{
		Options: options, accounts: map[accountKey]*txmgr.Account{}, explained: map[*Contract]time.Time{}, own: map[ownNonce]bool{},
	}
}

type lockedWriter struct {
	mu sync.Mutex
	to io.Writer
}

func (w *lockedWriter) Write(text []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.to.Write(text)
}

func (s *sender) account(call Call) *txmgr.Account {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := accountKey{call.Contract, call.isUrgent()}
	if s.accounts[key] == nil {
		s.accounts[key] = txmgr.NewAccount(call.nodes(), call.Contract.ChainID, s.Key, s.MaxFeeGwei)
	}
	return s.accounts[key]
}

// explain says why a wait goes on, at most once a minute for each ledger.
func (s *sender) explain(contract *Contract, why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if why != nil && time.Since(s.explained[contract]) > time.Minute {
		s.explained[contract] = time.Now()
		s.say("Still trying: %s: %s", contract.Side, strings.TrimPrefix(why.Error(), contract.Side.String()+": "))
	}
}

// noteWritten has whatever is read from now on include a block with one of the command's calls.
func (s *sender) noteWritten(tx *pendingTx, block uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.written[tx.Contract.Side], tx.Contract.Fresh.MinBlock, s.own[ownNonce{tx.Contract, tx.nonce()}] = block, block, true
}

// noteDropped takes back noteWritten for a call that a reorg has dropped. Another program may take its nonce now.
func (s *sender) noteDropped(tx *pendingTx) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.written[tx.Contract.Side] = 0
	delete(s.own, ownNonce{tx.Contract, tx.nonce()})
}

func (s *sender) sayMinBlock() {
	if s.written != (transfer.MinBlock{}) {
		s.say("A command that is given --min-block %s sees these calls.", s.written)
	}
}

// send returns once every call has succeeded in a block, or in a final one. Each is sent after the one before it is in a block.
func (s *sender) send(ctx context.Context, calls []Call, untilFinal bool) error {
	var txs []*pendingTx
	for _, call := range calls {
		txs = append(txs, newPendingTx(call, txs))
		if err := s.follow(ctx, txs, false); err != nil {
			return err
		}
	}
	if !untilFinal || len(txs) == 0 {
		return nil
	}
	s.say("Waiting for finality, to send again whatever a reorg drops.")
	return s.follow(ctx, txs, true)
}

// sendTogether sends each call by itself. One that fails does not stop the others.
func (s *sender) sendTogether(ctx context.Context, calls []Call) error {
	var sending sync.WaitGroup
	failures := make([]error, len(calls))
	for i, call := range calls {
		sending.Go(func() {
			if failures[i] = s.send(ctx, []Call{call}, s.UntilFinal); failures[i] != nil && s.UntilFinal && ctx.Err() == nil {
				s.say("FAILED: %v", failures[i]) // The others may take minutes yet.
			}
		})
	}
	sending.Wait()
	return errors.Join(failures...)
}

// follow returns once all the transactions are in blocks, or in final ones. It always attends to the first that is in none, so
// calls that a reorg drops are sent again in their order.
func (s *sender) follow(ctx context.Context, txs []*pendingTx, untilFinal bool) error {
	for {
		var waiting *pendingTx
		for _, tx := range txs {
			// An earlier call can hold up only those of its own ledger.
			if tx.isFinal || !untilFinal && tx.Contract != txs[len(txs)-1].Contract {
				continue
			}
			isInBlock, err := s.advance(ctx, tx, untilFinal)
			if err != nil {
				return tx.wrap(errors.Join(err, s.withdrawStranded(ctx, txs)))
			}
			if !isInBlock || untilFinal && !tx.isFinal && waiting == nil {
				waiting = tx
			}
			if !isInBlock {
				break
			}
		}
		if waiting == nil {
			return nil
		}
		if !service.Sleep(ctx, pollEvery) {
			return waiting.wrap(errors.Join(waiting.unconfirmed(ctx.Err()), s.withdrawStranded(ctx, txs)))
		}
	}
}

// advance takes a call as far as one run of its job can, and reports whether most nodes show it in a block.
func (s *sender) advance(ctx context.Context, tx *pendingTx, untilFinal bool) (isInBlock bool, _ error) {
	contract := tx.Contract
	if tx.receipt == nil && !tx.isHeardOf(ctx) {
		if err := s.ensure(ctx, tx); err != nil || tx.hash == nil {
			return false, err
		}
	}
	r := contract.readAnyAge(ctx)
	if r.err != nil {
		s.explain(contract, fmt.Errorf("the call to %s is sent, but most nodes do not confirm it: %w", tx.Summary, r.err))
		return s.goesOn, nil
	}
	switch receipt, err := r.branch.RPC.Receipt(ctx, *tx.hash); {
	case err == nil && receipt.Succeeded:
		if tx.receipt == nil || tx.receipt.BlockHash != receipt.BlockHash {
			s.say("%s: done in block %d, transaction %s: %s", contract.Side, receipt.Block, tx.hash, tx.Summary)
			s.noteWritten(tx, receipt.Block)
		}
		tx.receipt, tx.isFinal = &receipt, untilFinal && r.isFinal(receipt.Block)
		s.explain(contract, r.err)
		return true, nil
	case err != nil && !errors.Is(err, ethrpc.ErrNotFound):
		s.explain(contract, err)
	case tx.receipt != nil:
		s.say("%s: block %d is gone, and with it the call to %s", contract.Side, tx.receipt.Block, tx.Summary)
		tx.receipt, tx.hash = nil, nil
		s.noteDropped(tx)
	default:
		tx.hash = nil
	}
	return s.goesOn && tx.receipt == nil, nil
}
