// Package load plays a schedule as real signed transactions, open loop: each is
// sent when it is due, whatever became of those before it.
//
// A transfer's nonce is fixed by the schedule, so its transaction can be signed
// again, byte for byte, at any time. tracker.go decides what to send, without
// I/O; nodes.go finds a node that takes it.
//
// Transfers that go through the gateway are HTTP requests instead. company.go
// sends those, bookkeeper.go reads back what the gateway reports of them,
// listener.go follows its events, and receiver.go takes them as a webhook.
package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

const (
	// tick is how long a due transfer may wait for others to share its request.
	tick = 25 * time.Millisecond
	// resendPause spares a ledger that takes nothing, and the CPU, between rounds of resending.
	resendPause = 100 * time.Millisecond
	maxBatch    = 250
)

// Generator offers one route's schedule to both of its ledgers. It is safe for concurrent use.
type Generator struct {
	schedule *scenario.Schedule
	streams  [2]*stream
	company  *company  // nil without a gateway
	receiver *receiver // nil without a webhook

	mu    sync.Mutex
	start time.Time
}

// stream is the load on one ledger.
type stream struct {
	wallet  wallet
	nodes   *nodes
	tracker *tracker
}

// New prepares the load, which goes to the validators and gateways of the schedule's route.
func New(schedule *scenario.Schedule, plan *network.Plan) (*Generator, error) {
	g, plan := &Generator{schedule: schedule}, plan.On(schedule.Scenario.Route())
	if urls := plan.GatewayURLs(); len(urls) > 0 {
		g.company = newCompany(schedule, urls, plan.APIKeys())
	}
	if address := plan.WebhookAddress(); address != "" && g.company != nil {
		var err error
		if g.receiver, err = newReceiver(g.company, address); err != nil {
			return nil, err
		}
	}
	for _, chain := range protocol.Sides {
		nodes, err := dial(network.URLs(plan.Validators(chain)))
		if err != nil {
			return nil, fmt.Errorf("load on %s: %w", schedule.Scenario.LedgerName(chain), err)
		}
		var direct []scenario.Transfer
		for _, t := range schedule.Transfers[chain] {
			if !t.ViaGateway {
				direct = append(direct, t)
			}
		}
		g.streams[chain] = &stream{newWallet(schedule.Scenario, chain), nodes, newTracker(direct)}
	}
	return g, nil
}

// Run sends each transfer at its time after start. It returns when ctx ends and
// not before, since a reorg during the drain may still undo a transfer.
func (g *Generator) Run(ctx context.Context, start time.Time) {
	g.mu.Lock()
	g.start = start
	g.mu.Unlock()

	var wg sync.WaitGroup
	if g.company != nil {
		defer g.company.replicas.http.CloseIdleConnections()
		wg.Go(func() { g.company.run(ctx, start) })
	}
	if g.receiver != nil {
		wg.Go(func() { g.receiver.serve(ctx, start) })
	}
	for _, s := range g.streams {
		wg.Go(func() {
			every(ctx, tick, func() {
				for batch := range slices.Chunk(s.tracker.due(time.Since(start)), maxBatch) {
					wg.Go(func() { s.send(ctx, start, batch) })
				}
			})
		})
		// Resending is closed loop, one request at a time, so that a backlog cannot swamp a recovering ledger.
		wg.Go(func() {
			every(ctx, resendPause, func() {
				for batch := s.tracker.overdue(maxBatch); len(batch) > 0 && s.send(ctx, start, batch); {
					batch = s.tracker.overdue(maxBatch)
				}
			})
		})
	}
	wg.Wait()
	for _, s := range g.streams {
		s.nodes.close()
	}
}

// Reconcile runs beside Run, and adds what the gateway reports of each payment to the record. It returns once isQuiet
// has said that the ledgers are, and every payment is settled. When patience ends, it reads what there is and returns.
func (g *Generator) Reconcile(ctx, patience context.Context, start time.Time, isQuiet func() bool) error {
	if g.company == nil {
		return nil
	}
	books, reconciled := newBookkeeper(g.company, start), make(chan struct{})
	var listening errgroup.Group
	if books.events != nil {
		listening.Go(func() error { return books.listen(ctx, reconciled) })
	}
	err := books.reconcile(ctx, patience, isQuiet)
	if err == nil && g.receiver != nil {
		g.receiver.await(patience)
	}
	close(reconciled)
	return errors.Join(err, listening.Wait())
}

func every(ctx context.Context, period time.Duration, do func()) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			do()
		}
	}
}

// send tells whether a node took the whole batch.
func (s *stream) send(ctx context.Context, start time.Time, batch []order) bool {
	raw := make([]hexutil.Bytes, len(batch))
	for i := range batch {
		batch[i].tx, raw[i] = s.wallet.sign(batch[i])
	}
	s.tracker.sending(batch, time.Since(start))
	errs := s.nodes.send(ctx, raw)
	s.tracker.answered(batch, errs, time.Since(start))
	return allTaken(errs)
}

// Observe takes each of a ledger's publications, in order from the first.
func (g *Generator) Observe(chain protocol.Side, p control.Publication) {
	g.streams[chain].tracker.observe(p)
}

// Pending is how many transactions are yet to be settled on the branch that ends at head:
// neither they nor, if those were dropped, fillers are in it.
func (g *Generator) Pending(chain protocol.Side) (count int, head common.Hash) {
	return g.streams[chain].tracker.pending()
}

// Acknowledged counts the requests that the gateway has acknowledged since the last call.
func (g *Generator) Acknowledged() (count int, slowest time.Duration) {
	if c := g.company; c != nil {
		c.change(func() { count, slowest, c.acknowledged, c.slowest = c.acknowledged, c.slowest, 0, 0 })
	}
	return count, slowest
}

// Record is what has been sent so far.
func (g *Generator) Record() record.Record {
	g.mu.Lock()
	defer g.mu.Unlock()
	r := record.Record{Start: g.start}
	for chain, s := range g.streams {
		direct := s.tracker.record()
		r.Sent[chain] = make([]record.Sent, len(g.schedule.Transfers[chain]))
		for i, t := range g.schedule.Transfers[chain] {
			if !t.ViaGateway {
				r.Sent[chain][i], direct = direct[0], direct[1:]
			}
		}
	}
	if g.company != nil {
		g.company.fill(r.Sent)
	}
	return r
}
