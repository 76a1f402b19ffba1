package recovery_test

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// prunedBySchema2 runs the treasury's batches of schema2.sql. It returns that database as release 0.2.0 left it once it had pruned them.
func (w world) prunedBySchema2() (folder string) {
	c, _ := w.Connect()
	defer c.Close()
	for _, b := range must.Get(w.OpenStore(w.T, w.load("schema2.sql")).OpenBatches(w.Context(), 0, 10)) {
		if b.Link == (reading.Link{}) {
			continue
		}
		linked := sending.LinkedBatch{Link: b.Link, Instant: b.Queue == store.Instant, After: b.After}
		for i := range b.Members {
			m := &b.Members[i]
			linked.Orders = append(linked.Orders, sending.LinkedOrder{To: m.Recipient, Amount: m.Amount, Ref: m.Ref, Tag: m.Tag})
		}
		ctx, stop := context.WithTimeout(w.Context(), time.Minute)
		chain := c.NewChain(gatewaytest.Treasury, b.Queue.Source(), b.Link.Previous)
		must.NoError(w, chain.Add(linked, func([]int) { stop() }))
		chain.Run(ctx)
		stop()
	}
	return w.load("pruned2.sql")
}

func (w world) hideDeposits(areHidden bool) {
	w.With(func(a *audittest.World) {
		a.Ashgrove.Hide = func(log types.Log) bool { return areHidden && log.Topics[0] == bridge.QueuedTopic }
	})
}

func (w world) expectRefusals(p *gatewaytest.Payer, want error, submissions []store.Submission) {
	w.Helper()
	time.Sleep(10 * time.Second)
	for i, answer := range must.Get(p.Store.Accept(w.Context(), submissions)) {
		if !errors.Is(answer.Err, want) {
			w.Errorf("%s gets %v, and not %v", submissions[i].Key, answer.Err, want)
		}
	}
}

func TestAKeyThatSchema2PrunedNeverPaysAgain(t *testing.T) {
	inWorld(t, func(w world) {
		folder, repeats := w.prunedBySchema2(), alike("sealed")
		repeats[0].Key, repeats[2].Request.Amount = strconv.Quote(repeats[0].Key), 2*dollar
		w.hideDeposits(true)
		p := w.start(folder)
		w.expectRefusals(p, store.ErrOldKeysUnread, repeats)
		p.Kill()

		w.hideDeposits(false)
		p = w.start(folder)
		w.expectRefusals(p, store.ErrConflict, repeats)
		reused := alike("sealed")[:1]
		reused[0].Request.Recipient = customer.Address()
		pay(p, alike("new"), reused)
		p.ExpectHolds(shop, 4*dollar, 8*dollar)
	})
}

func TestOldKeysThatNoNodeHasCanBeGivenUp(t *testing.T) {
	inWorld(t, func(w world) {
		folder := w.prunedBySchema2()
		w.hideDeposits(true)
		p := w.start(folder)
		w.expectRefusals(p, store.ErrOldKeysUnread, alike("new"))
		must.NoError(w, p.Store.SaveOldKeys(w.Context(), protocol.Ashgrove, store.OldKeys{}, nil))
		w.expectRefusals(p, store.ErrConflict, alike("sealed")[2:])
		p.Accept(alike("new")...)
	})
}
