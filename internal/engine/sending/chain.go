package sending

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// ErrOtherChain means that the ledger's last link of a sender is not one of the Chain's. Unless the nodes lag or a reorg
// undoes that link, another program has sent batches with the key, or the caller's records are out of date.
var ErrOtherChain = errors.New("the ledger's last batch of this account is not a known one")

// Chain sends one key's linked batches on one ledger. They run in the order in which they were added, and any number can be
// in flight. It shares the key's nonces with the Client's other calls, and is safe for concurrent use.
//
// Store each batch before adding it. After a restart, or in another process, first add again those that are unfinished, in order.
// If the bridge needs an allowance, the Chain grants an unlimited one, since each approval would hold it up for a block.
type Chain struct {
	client *Client
	ledger *reading.Ledger
	key    reading.Key
	grown  chan struct{}
	seat   *seat // or nil

	mu        sync.Mutex
	end       reading.LinkHash
	ran       reading.LinkHash // the ledger's last link when it was last read
	open      []*openBatch     // Those that are not settled. Its elements never change, so a copy of the slice stays good.
	yielding  *openBatch       // the last that GiveWay covers
	trouble   error
	isRefused bool
	// shrunk is how often a node has refused a transaction for its gas. Each time halves the batches.
	shrunk uint
	// checked is the block at which Check last looked.
	checked uint64

	// Only Run uses these.
	settled  int
	searched uint64 // No open batch is in this block or before it.
	// doubted counts, from the first batch on, those that a deep reorg may have moved to before their After.
	doubted int
}

// NewChain returns a chain that ends with the last batch that was stored. The key must be an ordinary account's.
func (c *Client) NewChain(key reading.Key, side protocol.Side, end reading.LinkHash) *Chain {
	return &Chain{client: c, ledger: c.Ledgers[side], key: key, end: end, grown: make(chan struct{}, 1)}
}

// End returns what the next new batch must follow.
func (ch *Chain) End() reading.LinkHash {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	return ch.end
}

// Add queues a batch for Run, and keeps its slice. If the ledger would reject some of its orders by the time it is sent, it goes without them,
// and without any that no longer fit. Fast deposits are left out only as whole lots.
// Once its link is in a final block, Run calls settled with the indexes of the orders that it did not pay, and never will.
// Orphans says whether a copy that a reorg has dropped had them delivered, and FillsOf whether it had them filled.
func (ch *Chain) Add(batch LinkedBatch, settled func(unpaid []int)) error {
	switch {
	case batch.Link.ID == common.Hash{}:
		return reading.Refuse("a linked batch needs an ID")
	case batch.Instant && ch.ledger.Side != protocol.Brindle:
		return reading.Refuse("%s has no instant payments", ch.ledger.Title)
	case batch.Instant && ch.termsOf(batch).feature() != "":
		return reading.Refuse("an instant payment has no use for %s", ch.termsOf(batch).feature())
	case batch.Rows && slices.ContainsFunc(batch.Orders, func(o LinkedOrder) bool { return !o.isText() }):
		return reading.Refuse("a payroll's row needs a text reference")
	}
	if err := ch.termsOf(batch).validateTerms(); err != nil {
		return err
	}
	added := &openBatch{LinkedBatch: batch, hash: batch.Link.Hash(), settled: settled}
	for _, order := range batch.Orders {
		if order.Ref == (common.Hash{}) || order.Amount > protocol.MaxAmount {
			return reading.Refuse("each order needs a reference, and an amount of at most %s", protocol.MaxAmount)
		}
		added.value += order.Amount
	}
	ch.mu.Lock()
	defer ch.mu.Unlock()
	added.checked, added.at = ch.checked, time.Now()
	if batch.Link.Previous == ch.end {
		ch.end = added.hash
	}
	ch.open = append(ch.open, added)
	select {
	case ch.grown <- struct{}{}:
	default:
	}
	return nil
}

// Awaits reports whether a batch that has been added was in no block when the ledger was last read.
func (ch *Chain) Awaits(link reading.LinkHash) bool {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	own := slices.IndexFunc(ch.open, func(b *openBatch) bool { return b.hash == link })
	return own >= 0 && !slices.ContainsFunc(ch.open[own:], func(b *openBatch) bool { return b.hash == ch.ran })
}

// EmptyBatch returns a batch without orders that follows all that have been added, and how many such ones the ledger still lacks.
// It runs even while the bridge is paused. To let it, a batch ahead of it that the ledger rejects goes without its orders.
func (ch *Chain) EmptyBatch(ctx context.Context) (_ LinkedBatch, waiting int, _ error) {
	at, pending, err := ch.look(ctx)
	if err != nil {
		return LinkedBatch{}, 0, err
	}
	for _, b := range pending {
		if len(b.Orders) == 0 {
			waiting++
		}
	}
	final, err := at.DeepestFinal(ctx)
	return LinkedBatch{Link: reading.NewLink(ch.End()), After: final}, waiting, err
}

// GiveWay has each batch that has been added go without its orders if the ledger rejects it, as in a pause.
// That uses up its link, so no copy of it can run afterwards.
func (ch *Chain) GiveWay() {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	if len(ch.open) > 0 {
		ch.yielding = ch.open[len(ch.open)-1]
	}
}

// givesWay reports whether GiveWay covers an open batch, or one without orders follows it and it has no cause to wait.
func (ch *Chain) givesWay(b *openBatch, waits func() bool) bool {
	ch.mu.Lock()
	rest, yielding := ch.open[slices.Index(ch.open, b):], ch.yielding
	ch.mu.Unlock()
	return slices.Contains(rest, yielding) || slices.ContainsFunc(rest, func(later *openBatch) bool { return len(later.Orders) == 0 }) && !waits()
}

// Trouble returns what kept Run's last attempt from sending a batch, or nil.
func (ch *Chain) Trouble() error {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	return ch.trouble
}

// IsRefused reports whether the Trouble is that the contracts take no payments, as in a pause.
func (ch *Chain) IsRefused() bool {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	return ch.isRefused
}

// room returns what one transaction holds at a block.
func (ch *Chain) room(at *reading.View) tariff.Tariff {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	room := tariff.At(at.Head)
	return room.Within(max(room.Most()>>ch.shrunk, leastGasCap))
}

// Run sends the batches, and sends them again whenever the ledger lacks them, until ctx ends. Call it once.
func (ch *Chain) Run(ctx context.Context) {
	payer, leave := ch.client.payerOf(ch.ledger, ch.key)
	defer leave()
	var at *reading.View
	var open []*openBatch
	var done int
	txmgr.EnsureInOrder(ctx, payer.account, txmgr.Sequence{
		Progress: func(ctx context.Context, head ethrpc.Header) (progress txmgr.Progress, err error) {
			if at, err = payer.viewAt(ch.ledger, head); err != nil {
				return progress, err
			}
			if err = ch.settle(ctx, at); err != nil {
				return progress, err
			}
			open, done, err = ch.standing(ctx, at)
			return txmgr.Progress{Final: ch.settled, Done: ch.settled + done, Total: ch.settled + len(open)}, err
		},
		Next: func(ctx context.Context, _ ethrpc.Header, index int) (txmgr.Call, bool, error) {
			next, err := ch.stepFor(ctx, at, open[index-ch.settled], valueOf(open[done:index-ch.settled]))
			return txmgr.Call{To: &next.To, Value: next.Value, Data: next.Data, Gas: next.gas}, next.isApproval, forEnsure(err)
		},
		Grown: ch.grown, Replace: ch.client.replacePolicy(),
		Trouble: func(err error) {
			ch.mu.Lock()
			defer ch.mu.Unlock()
			ch.trouble, ch.isRefused = reading.ReasonOf(err), errors.Is(err, reading.ErrRefused)
			if ethrpc.IsGasTooHigh(err) || errors.Is(err, txmgr.ErrTooMuchGas) {
				ch.shrunk++
			}
		},
	})
}

// standing returns the open batches, and how many of them have run by a block.
func (ch *Chain) standing(ctx context.Context, at *reading.View) (open []*openBatch, done int, _ error) {
	ch.mu.Lock()
	end, open := ch.end, ch.open
	ch.mu.Unlock()
	last, err := at.LastLink(ctx, ch.key.Address())
	if err != nil {
		return nil, 0, err
	}
	ch.mu.Lock()
	ch.ran = last.Hash
	ch.mu.Unlock()
	if last.Hash == end {
		return open, len(open), nil
	}
	if done = slices.IndexFunc(open, func(b *openBatch) bool { return b.Link.Previous == last.Hash }); done < 0 {
		return nil, 0, fmt.Errorf("%w, as of %s block %d", ErrOtherChain, at.Title, at.Head.Number)
	}
	return open, done, nil
}

// settle reports the batches whose links have become final, and forgets them.
func (ch *Chain) settle(ctx context.Context, at *reading.View) error {
	open, done, err := ch.standing(ctx, at)
	if err != nil || done == 0 || at.IsAlone {
		return err
	}
	if ch.settled >= ch.doubted {
		ch.searched = max(ch.searched, open[0].After)
	}
	final, err := at.DeepestFinal(ctx)
	if err != nil || final <= ch.searched {
		return err
	}
	state, _ := at.State(ctx) // standing has read it.
	query := reading.LinkedFilter(state, ch.key.Address())
	for page, err := range ethrpc.Pages(ctx, at.RPC, query, max(ch.searched+1, at.DeployedAt), final) {
		if err != nil {
			return at.Named(err)
		}
		for i := 0; i < len(page.Logs) && len(open) > 0; i++ {
			link, tags, err := reading.ParseLinked(&page.Logs[i])
			if err != nil {
				return err
			}
			switch place := slices.IndexFunc(open, func(b *openBatch) bool { return b.hash == link.Hash }); {
			case place > 0:
				return ch.searchBack(ctx, at, open, link.Previous)
			case place == 0:
				if err := ch.settleFirst(ctx, at, open[0], link.ChainEnd, len(tags)); err != nil {
					return err
				}
				open, done, ch.searched = open[1:], done-1, link.Block-1
			}
		}
		if done <= 0 { // The rest of the page may have a batch that is yet to be added again.
			return nil
		}
		ch.searched = page.To
	}
	if last, _ := at.LastLink(ctx, ch.key.Address()); last.Block <= final {
		return ch.searchBack(ctx, at, open, last)
	}
	return nil
}

// SearchBack follows the chain from a final link to the first open batch, which the search has passed: a node left out its log,
// or a reorg that was deeper than a lane waits has moved it to an earlier block.
func (ch *Chain) searchBack(ctx context.Context, at *reading.View, open []*openBatch, from reading.ChainEnd) error {
	for links, err := range at.LinksBack(ctx, ch.key.Address(), from) {
		if err != nil {
			return err
		}
		for _, link := range links {
			if link.Hash == open[0].hash {
				ch.searched, ch.doubted = link.Block-1, ch.settled+len(open)
				return nil
			}
		}
	}
	return fmt.Errorf("a batch has run on %s: %w", at.Title, reading.ErrNoLog)
}

// settleFirst settles the first open batch, whose link is final and has so many tags.
//
// SECURITY: the link's hash does not cover the orders, and any copy of the batch may have run. Only the logs say who was paid.
func (ch *Chain) settleFirst(ctx context.Context, at *reading.View, first *openBatch, ran reading.ChainEnd, tags int) error {
	var unpaid []int
	if tags != len(first.Orders) {
		for links, err := range at.LinksBack(ctx, ch.key.Address(), ran) {
			if err != nil {
				return err
			}
			unpaid = first.missingFrom(links[0].Payments)
			break
		}
	}
	ch.mu.Lock()
	ch.open = slices.Clone(ch.open[1:])
	ch.mu.Unlock()
	ch.settled++
	first.settled(unpaid)
	return nil
}
