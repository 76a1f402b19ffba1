package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/transfer"
)

// sender sends the calls of one run. Calls on different ledgers may be sent at the same time.
type sender struct {
	Options

	mu        sync.Mutex
	accounts  map[accountKey]*txmgr.Account
	explained map[*Contract]time.Time
	written   map[*Contract]uint64
}

// accountKey has all routes share the key's nonces on the home ledger, where one's pause would otherwise replace another's.
type accountKey struct {
	chainID  uint64
	isUrgent bool
}

func newSender(options Options) *sender {
	options.Out = &lockedWriter{to: options.Out}
	return &sender{Options: options, accounts: map[accountKey]*txmgr.Account{}, explained: map[*Contract]time.Time{}, written: map[*Contract]uint64{}}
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

func (s *sender) account(tx *pendingTx) *txmgr.Account {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := accountKey{tx.contract().ChainID, tx.isUrgent()}
	if s.accounts[key] == nil {
		s.accounts[key] = txmgr.NewAccount(tx.nodes(), key.chainID, s.Key, s.MaxFeeGwei)
	}
	return s.accounts[key]
}

// explain says why a wait goes on, at most once a minute for each ledger.
func (s *sender) explain(contract *Contract, why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if why != nil && time.Since(s.explained[contract]) > time.Minute {
		s.explained[contract] = time.Now()
		s.say("Still trying: %s: %s", contract, strings.TrimPrefix(why.Error(), contract.String()+": "))
	}
}

// noteWritten has whatever is read from now on include a block with one of the run's calls. Zero means that a reorg has dropped it.
func (s *sender) noteWritten(contract *Contract, block uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.written[contract] = block; block != 0 {
		contract.Fresh.MinBlock = block
	}
}

func (s *sender) sayMinBlock() {
	least := transfer.Heights{}
	for contract, block := range s.written {
		if ledger := cmp.Or(contract.Route.Ledger(contract.Side), contract.Side.String()); block > 0 {
			least[ledger] = max(least[ledger], block)
		}
	}
	if len(least) > 0 {
		s.say("A command that is given --min-block %s sees these calls.", least)
	}
}

// packFor returns the commands by which an account makes some calls.
func packFor(account common.Address, calls []Call) ([]command, error) {
	choose := func(call Call) (roleHolder, error) {
		var owners []string
		for _, holder := range call.by {
			if holder.Owner == account {
				return holder, nil
			}
			owners = append(owners, holder.Owner.Hex())
		}
		if len(owners) == 0 || call.pauseAgain != nil { // The key may be a monitor's.
			return roleHolder{}, nil
		}
		return roleHolder{}, fmt.Errorf("that takes the key of %s, and this is the key of %s", strings.Join(owners, " or "), account)
	}
	// SECURITY: through nodes that lag, an earlier run may have had the very same plan, and must not pass for this one.
	random := func(command) (id common.Hash) {
		_, _ = rand.Read(id[:]) // It cannot fail.
		return id
	}
	return (&packer{choose: choose, newID: random}).pack(calls)
}

// send returns once every call has been made in a block, or in a final one. Each command is sent after the one before it is in a block.
func (s *sender) send(ctx context.Context, calls []Call, untilFinal bool) error {
	commands, err := packFor(s.Key.Address(), calls)
	if err != nil {
		return err
	}
	var txs []*pendingTx
	for _, command := range commands {
		txs = append(txs, newPendingTx(command))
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

// follow returns once all the commands are in blocks, or in final ones. It always attends to the first that is in none, so
// commands that a reorg drops are sent again in their order.
func (s *sender) follow(ctx context.Context, txs []*pendingTx, untilFinal bool) error {
	for {
		var waiting *pendingTx
		for i, tx := range txs {
			// An earlier command can hold up only those of its own ledger.
			if tx.isFinal || !untilFinal && tx.contract() != txs[len(txs)-1].contract() {
				continue
			}
			isInBlock, err := s.advance(ctx, tx, untilFinal)
			if err != nil && !(errors.Is(err, errHistoryMoved) && anyIsDropped(ctx, txs[:i], tx.contract())) {
				return tx.wrap(err)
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
			return waiting.wrap(waiting.unconfirmed(ctx.Err()))
		}
	}
}

func anyIsDropped(ctx context.Context, txs []*pendingTx, on *Contract) bool {
	for _, tx := range txs {
		if tx.contract() == on && !tx.isHeardOf(ctx) {
			return true
		}
	}
	return false
}

// advance takes a command as far as one run of its job can, and reports whether most nodes show it in a block.
func (s *sender) advance(ctx context.Context, tx *pendingTx, untilFinal bool) (isInBlock bool, _ error) {
	contract := tx.contract()
	if tx.block == 0 {
		if err := s.ensure(ctx, tx); err != nil {
			return false, err
		}
	}
	r := contract.readAnyAge(ctx)
	var block uint64
	if r.err == nil {
		block, r.err = tx.ranAt(ctx, r.branch.RPC, r.head)
	}
	isMisdirected := block != 0 && tx.isUrgent() && (!r.isInService(tx.command) || tx.block == 0 && !r.hasRole(tx.command))
	switch {
	case r.err != nil:
		s.explain(contract, fmt.Errorf("the call to %s is sent, but most nodes do not confirm it: %w", tx.summary(), r.err))
		return s.goesOn, nil
	case isMisdirected:
		return false, errMisdirected
	case block == tx.block:
	case block == 0:
		s.say("%s: block %d is gone, and with it the call to %s", contract, tx.block, tx.summary())
		s.noteWritten(contract, 0)
	default:
		for _, call := range tx.calls {
			s.say("%s: done in block %d, %s: %s", contract, block, tx.name(), call.Summary)
		}
		s.noteWritten(contract, block)
	}
	tx.block, tx.isFinal = block, block != 0 && untilFinal && r.isFinal(block)
	s.explain(contract, r.err)
	return block != 0 || s.goesOn, nil
}
