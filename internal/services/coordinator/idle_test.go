package coordinator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// awaitBatch lets the destination make a block only for a transaction, and requires a batch within P5's 30 s.
func (w *world) awaitBatch() {
	w.Helper()
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(time.Second) {
		for feed := range 3 {
			_ = w.relayer.Step(w.Context(), time.Now())
			_, _ = w.relayer.AddSignatures(feed, w.page(feed, 0, w.relayer.Query(feed)))
		}
		synctest.Wait()
		if sent := w.destination.Sent; len(sent) > w.seen {
			if w.seen = len(sent); len(sent[w.seen-1].Data()) > 0 {
				return
			}
			w.destination.AccountNonce++
			w.destination.Idled += time.Since(w.destination.Now()) - time.Second
			w.destination.Mine()
		}
	}
	w.Fatalf("no batch has been sent, and %d other transactions", len(w.destination.Sent))
}

func TestAStandbyTakesOverOnALedgerThatMakesNoEmptyBlocks(t *testing.T) {
	for _, direction := range protocol.Directions {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, direction, true)
			w.mine(1, small)
			time.Sleep(time.Until(w.destination.Now()))
			w.awaitBatch()
		})
	}
}

// oneOfSeveral is a node of a scripted ledger, whose requests take turns. It names a head that is that many blocks too high.
type oneOfSeveral struct {
	ethrpc.Client
	turn    chan struct{}
	invents uint64
}

func (n oneOfSeveral) Head(ctx context.Context) (ethrpc.Header, error) {
	head, err := n.Client.Head(ctx)
	if n.invents > 0 {
		head.Number, head.Hash = head.Number+n.invents, common.Hash{0xff}
	}
	return head, err
}

func (n oneOfSeveral) Send(ctx context.Context, tx *types.Transaction) error {
	n.turn <- struct{}{}
	defer func() { <-n.turn }()
	return n.Client.Send(ctx, tx)
}

func (oneOfSeveral) PendingNonce(context.Context, common.Address) (uint64, error) { return 0, nil }

func TestALyingNodeDoesNotStopDeliveriesToALedgerThatMakesNoEmptyBlocks(t *testing.T) {
	for _, isStandby := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w, turn := newWorld(t, protocol.Deposits, isStandby), make(chan struct{}, 1)
			w.mine(1, small)
			time.Sleep(time.Until(w.destination.Now().Add(time.Hour)))
			honest := oneOfSeveral{w.destination, turn, 0}
			nodes := ethrpc.NewQuorum(oneOfSeveral{w.destination, turn, 100}, honest, honest).Eager()
			w.restart(func(o *Options) { o.Destination, o.Misled, o.Overtaken = nodes, nodes.Misled, nodes.Overtaken })
			w.awaitBatch()
		})
	}
}
