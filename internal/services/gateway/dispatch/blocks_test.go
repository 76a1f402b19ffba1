package dispatch_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

var (
	ownDeposit  = payments.Request{Direction: protocol.Deposits, Recipient: shop, Amount: dollar}
	fastDeposit = payments.Request{Direction: protocol.Deposits, Recipient: shop, Amount: dollar, Speed: payments.Fast, FillFeeBps: 5}
	ownBurn     = payments.Request{Direction: protocol.Payouts, Recipient: shop, Amount: dollar}
)

func asksFor(query ethereum.FilterQuery, events ...common.Hash) bool {
	return slices.ContainsFunc(query.Topics[0], func(event common.Hash) bool { return slices.Contains(events, event) })
}

// trickle accepts some requests every half second, so that each round makes batches of its own.
func (w *world) trickle(rounds int, requests ...payments.Request) (ids []store.ID) {
	for range rounds {
		ids = append(ids, w.accept(requests...)...)
		time.Sleep(500 * time.Millisecond)
	}
	return ids
}

// fill has carol pay the newest deposit, which is alone in its lot.
func (w *world) fill() {
	all := w.Outbox(protocol.Deposits)
	last := all[len(all)-1]
	deposit := evmtest.FastDeposit{From: last.Owner, Ref: last.LotRef, Offer: last.Offer, Payments: []protocol.Payment{{Recipient: last.Recipient, Amount: last.Amount}}}
	w.Submit(protocol.Brindle, deposit.Fill(carol.Address(), w.Deployment.Brindle.Bridge, last.Number()))
}

func TestSendingDoesNotWaitForFollowing(t *testing.T) {
	inWorld(t, func(w *world) {
		var hangs atomic.Bool
		hangs.Store(true)
		w.start("a").OnLogs(func(ctx context.Context, query ethereum.FilterQuery) error {
			for hangs.Load() && asksFor(query, bridge.QueuedTopic) && ctx.Err() == nil {
				time.Sleep(time.Second)
			}
			return ctx.Err()
		})
		ids := w.trickle(50, ownBurn)
		time.Sleep(3 * time.Second)
		w.expectSent(protocol.Payouts, len(ids))
		hangs.Store(false)
		w.succeed(ids...)
	})
}

func TestFollowingReadsEachBlockOnceHoweverManyBatchesThereAre(t *testing.T) {
	inWorld(t, func(w *world) {
		leader := w.start("a")
		time.Sleep(5 * time.Second)
		var queries atomic.Int64
		leader.OnLogs(func(_ context.Context, query ethereum.FilterQuery) error {
			if asksFor(query, append(slices.Clone(bridge.TransferTopics), bridge.Minter.GetABI().Events["Paid"].ID)...) {
				queries.Add(1)
			}
			return nil
		})
		began := time.Now()
		ids := w.trickle(20, ownDeposit, ownBurn, fastDeposit, payments.Request{Direction: protocol.Deposits, Recipient: shop, Amount: dollar, Speed: payments.Instant})
		w.succeed(ids...)
		if blocks := int64(time.Since(began).Seconds()*5/4) + 2; queries.Load() > blocks {
			w.Errorf("%d blocks took %d queries for logs", blocks, queries.Load())
		}
	})
}

func TestANewLeaderGoesOnFromTheCursorAndSearchesForNoFill(t *testing.T) {
	inWorld(t, func(w *world) {
		first := w.start("a")
		early := w.accept(fastDeposit)
		w.await(10*time.Second, payments.Sent, "depth", early...)
		w.fill()
		filled := w.await(3*time.Second, payments.Delivered, "", early...).Fill
		late := w.accept(fastDeposit)
		w.await(10*time.Second, payments.Sent, "depth", late...)
		w.Halt(protocol.Ashgrove, true)
		time.Sleep(20 * time.Second)
		first.kill()
		w.fill()
		time.Sleep(10 * time.Second)

		cursor := must.Get(w.db.Cursor(w.Context()))[protocol.Brindle]
		if cursor <= filled.Tx.Block {
			w.Fatalf("the cursor is at block %d, and the first fill in block %d", cursor, filled.Tx.Block)
		}
		w.start("b").OnLogs(func(_ context.Context, query ethereum.FilterQuery) error {
			if isSearch := len(query.Topics) > 1 && query.FromBlock.Cmp(query.ToBlock) != 0; isSearch && asksFor(query, bridge.FilledTopic) {
				w.Errorf("it searched blocks %s to %s for a fill", query.FromBlock, query.ToBlock)
			}
			return nil
		})
		w.await(5*time.Second, payments.Delivered, "", late...)
		w.Halt(protocol.Ashgrove, false)
		if got := w.succeed(late[0], early[0]).Fill; got.Tx != filled.Tx || got.Filler != carol.Address() {
			w.Errorf("the fill was %+v, and is %+v", filled, got)
		}
	})
}

func TestPaymentsEndThoughWholeBlocksCannotBeRead(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a").OnLogs(func(_ context.Context, query ethereum.FilterQuery) error {
			if len(query.Topics) == 1 && asksFor(query, bridge.QueuedTopic) {
				return errors.New("query returned more than 10000 results")
			}
			return nil
		})
		ids := w.trickle(4, ownDeposit, ownBurn)
		w.succeed(ids...)
		w.expectTrue(ids)
	})
}

func TestABatchIsFoundThoughANodeHasLeftOutItsLog(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		time.Sleep(5 * time.Second)
		isFirst := true
		w.With(func(world *audittest.World) {
			world.Ashgrove.Hide = func(log types.Log) (isLeftOut bool) {
				if log.Topics[0] == bridge.QueuedTopic {
					isLeftOut, isFirst = isFirst, false
				}
				return isLeftOut
			}
		})
		w.await(6*time.Second, payments.Sent, "depth", w.accept(ownDeposit)...)
	})
}

func TestARecheckThatRunsOutOfTimeKeepsItsProgress(t *testing.T) {
	inWorld(t, func(w *world) {
		leader := w.start("a")
		w.succeed(w.trickle(20, payments.Request{Direction: protocol.Deposits, Recipient: shop, Amount: dollar, Speed: payments.Instant})...)
		leader.kill()
		must.NoError(w, w.db.DropCheckpoints(w.Context(), store.Checkpoint{}, must.Get(w.db.Checkpoints(w.Context(), 1))[0]))
		nodes, link := w.Connect()
		defer nodes.Close()
		for attempt := 1; ; attempt++ {
			link.Delay(0)
			tracker := nodes.NewTracker()
			for _, side := range protocol.Sides {
				must.NoError(w, tracker.Advance(w.Context(), side))
			}
			link.Delay(time.Second)
			ctx, cancel := context.WithTimeout(w.Context(), 16*time.Second)
			err := dispatch.Recheck(ctx, nodes, tracker, w.db)
			if cancel(); err == nil && attempt > 1 {
				return
			} else if err == nil || attempt == 12 {
				w.Fatalf("attempt %d ended with %v", attempt, err)
			}
		}
	})
}
