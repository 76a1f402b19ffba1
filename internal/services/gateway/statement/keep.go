package statement

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

const (
	// blocksAtOnce is how many whole blocks are in memory, and are booked in one commit.
	blocksAtOnce = 8
	// holdingsEvery divides every time zone's midnight. Most nodes soon drop a block's state, so the balances at these times are stored.
	holdingsEvery = 15 * time.Minute
)

// Keep books each ledger up to a final block, with which every payment's stored progress must agree. It keeps its work if it is interrupted.
func (b *Books) Keep(ctx context.Context, final [len(protocol.Sides)]uint64) error {
	kept, err := b.Store.Books(ctx)
	if err != nil {
		return err
	}
	failures := make(chan error)
	for _, side := range protocol.Sides {
		go func() {
			err := errors.Join(b.keepHoldings(ctx, side, final[side]), b.keepCosts(ctx, side, kept.Ledgers[side], final[side]))
			if err != nil {
				err = fmt.Errorf("book %s: %w", b.Deployment.Name(side), err)
			}
			failures <- err
		}()
	}
	return errors.Join(<-failures, <-failures)
}

func (b *Books) keepCosts(ctx context.Context, side protocol.Side, booked store.Booked, final uint64) error {
	if final == 0 || final < booked.Next {
		return nil
	}
	ledger, from := b.Ledgers[side], booked.Next
	head, err := ledger.Nodes.Head(ctx)
	if err != nil || head.Number < final {
		return err
	}
	// An account stays in the books once it is replaced, since its last transactions are not final then.
	nonces := map[common.Address]uint64{}
	for _, account := range b.Accounts {
		nonces[account] = 0
	}
	maps.Copy(nonces, booked.Nonces)
	booked.Nonces = nonces
	atHead, err := ledger.noncesAt(ctx, head, nonces)
	if err != nil {
		return err
	}
	isIdle := maps.Equal(atHead, nonces)
	if from == 0 && !isIdle { // The books begin here, and lack whatever the accounts sent before.
		at, err := ledger.Nodes.HeaderByNumber(ctx, final)
		if err != nil {
			return err
		}
		// The nodes may have dropped that block's state.
		if booked.Nonces, err = ledger.noncesAt(ctx, at, nonces); err != nil || !maps.Equal(booked.Nonces, nonces) {
			booked.First = final + 1
		}
	}
	if from == 0 || isIdle {
		booked.Next = final + 1
		return b.Store.Book(ctx, side, from, booked, nil)
	}
	for booked.Next <= final && err == nil {
		booked, err = b.bookBlocks(ctx, side, booked, int(min(blocksAtOnce, final+1-booked.Next)))
	}
	return err
}

// noncesAt returns a copy of some accounts' nonces that is brought up to a block, as far as it could be before any error.
func (l Ledger) noncesAt(ctx context.Context, at ethrpc.Header, earlier map[common.Address]uint64) (map[common.Address]uint64, error) {
	nonces := maps.Clone(earlier)
	for account := range earlier {
		nonce, err := l.Nodes.Nonce(ctx, account, at.Hash)
		if err != nil {
			return nonces, err
		}
		nonces[account] = nonce
	}
	return nonces, nil
}

func (b *Books) bookBlocks(ctx context.Context, side protocol.Side, booked store.Booked, count int) (store.Booked, error) {
	ledger, accounts := b.Ledgers[side], slices.Collect(maps.Keys(booked.Nonces))
	blocks, err := ethrpc.Each(ctx, ledger.Nodes, count, func(ctx context.Context, i int) ([]Transaction, error) {
		return ledger.Transactions(ctx, booked.Next+uint64(i), accounts)
	})
	if err != nil {
		return booked, fmt.Errorf("read the blocks from %d on: %w", booked.Next, err)
	}
	next := store.Booked{First: booked.First, Next: booked.Next + uint64(count), Nonces: maps.Clone(booked.Nonces)}
	costs := make([][]store.Cost, count)
	for i, block := range blocks {
		for _, tx := range block {
			costs[i], next.Nonces[tx.Account] = append(costs[i], tx.Cost), tx.Nonce+1
		}
	}
	return next, b.Store.Book(ctx, side, booked.Next, next, costs)
}

// keepHoldings stores the balances at the last quarter of an hour. It does not wait for that block to be final, since its state may be
// gone by then, so it stores them again after a reorg.
func (b *Books) keepHoldings(ctx context.Context, side protocol.Side, final uint64) error {
	ledger := b.Ledgers[side]
	head, err := blockOf(ledger.Nodes.Head(ctx))
	due := time.Unix(int64(head.Time), 0).Truncate(holdingsEvery)
	if err != nil || !due.After(b.heldAt[side]) {
		return err
	}
	at, err := ledger.blockBefore(ctx, due, head)
	if err != nil {
		return err
	}
	held, err := b.Store.Holdings(ctx, side, at.Number)
	if err == nil && held.Hash != at.Hash {
		if tokens, coins := b.askHoldings(ctx, side, at); tokens.Amount != nil && len(coins) == len(b.Accounts) {
			err = b.Store.SaveHoldings(ctx, side, at.Number, store.Holdings{Hash: at.Hash, Tokens: *tokens.Amount, Coins: coins})
		}
	}
	if err == nil && at.Number <= final {
		b.heldAt[side] = due
	}
	return err
}
