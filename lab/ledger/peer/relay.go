package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
)

const (
	// MaxBatchSize is the most bytes relayed at once, and so bounds a transaction.
	MaxBatchSize  = 1 << 20
	probeInterval = time.Second
)

// ErrNoQuorum means that neither a majority of the validators took a transaction nor all refused it. One may include it yet.
var ErrNoQuorum = errors.New("too few validators answered: the transaction may or may not be included, and it is safe to send it again")

// Pool is the transactions that this node holds.
type Pool interface {
	All() []*types.Transaction
	Get(common.Hash) *types.Transaction
}

// Relay carries transactions to the other validators.
type Relay struct{ links []*link }

// NewRelay returns a relay that keeps offering what is in the pool to any validator that may have missed,
// lost or refused it: the one validator that lacks a transaction may be the leader.
func NewRelay(validators []*Client, pool Pool) *Relay {
	r := &Relay{}
	for _, validator := range validators {
		r.links = append(r.links, &link{client: validator, pool: pool, refused: map[common.Hash]bool{}, wake: make(chan struct{}, 1)})
	}
	return r
}

// Run works until ctx ends.
func (r *Relay) Run(ctx context.Context) {
	var links sync.WaitGroup
	for _, l := range r.links {
		links.Go(func() { l.run(ctx) })
	}
	links.Wait()
}

// Ballot collects the validators' verdicts on one transaction.
type Ballot chan error

// Offer sends a transaction to every validator at once. Its ballot may be ignored.
func (r *Relay) Offer(tx *types.Transaction) Ballot {
	ballot := make(Ballot, len(r.links))
	for _, l := range r.links {
		l.enqueue(offer{tx, ballot})
	}
	return ballot
}

// Tally is what the validators said of a transaction. Those that it does not count were silent.
type Tally struct {
	Holders  int
	Refusals []error
}

// Count adds a validator's verdict.
func (t *Tally) Count(verdict error) {
	if verdict == nil {
		t.Holders++
	} else if !errors.Is(verdict, ErrNoQuorum) {
		t.Refusals = append(t.Refusals, verdict)
	}
}

// Await counts verdicts until the tally has that many holders, every validator has been heard or given up on, or ctx ends.
func (b Ballot) Await(ctx context.Context, tally *Tally, holders int) {
	for waiting := cap(b); waiting > 0 && tally.Holders < holders; waiting-- {
		select {
		case verdict := <-b:
			tally.Count(verdict)
		case <-ctx.Done():
			if len(b) == 0 { // a whole batch shares ctx, and this ballot may have been settled in time
				return
			}
			tally.Count(<-b)
		}
	}
}

type offer struct {
	tx     *types.Transaction
	ballot Ballot // nil when offering again
}

func (o offer) settle(verdict error) {
	if o.ballot != nil {
		o.ballot <- verdict
	}
}

// link has one request in flight, so batches grow with the load and an idle link adds no delay.
type link struct {
	client  *Client
	pool    Pool
	refused map[common.Hash]bool // since the last probe
	wake    chan struct{}
	mu      sync.Mutex
	queue   []offer
}

func (l *link) enqueue(offers ...offer) {
	l.mu.Lock()
	l.queue = append(l.queue, offers...)
	l.mu.Unlock()
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// take removes about limit bytes from the queue, and reports whether more is waiting.
func (l *link) take(limit uint64) (batch []offer, more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := 0
	for size := uint64(0); n < len(l.queue) && size < limit; n++ {
		size += l.queue[n].tx.Size()
	}
	batch, l.queue = l.queue[:n:n], l.queue[n:] // capped, or appending to the batch would overwrite the queue
	return batch, len(l.queue) > 0
}

func (l *link) run(ctx context.Context) {
	probe := time.NewTicker(probeInterval)
	defer probe.Stop()
	var upToDate string // the validator's run that has been offered the whole pool
	for ctx.Err() == nil {
		batch, more := l.take(MaxBatchSize)
		run, err := l.send(ctx, batch)
		switch {
		case err != nil:
			// The queue must not grow while the validator is away. The pool stands in for it on its return.
			queued, _ := l.take(maxMessageSize)
			for _, o := range append(queued, batch...) {
				o.settle(ErrNoQuorum)
			}
			upToDate = ""
			Pause(ctx)
		case run != upToDate:
			l.offerAgain(l.pool.All())
			upToDate = run
		case !more:
			select {
			case <-l.wake:
			case <-probe.C:
				l.offerRefusedAgain()
			case <-ctx.Done():
			}
		}
	}
}

func (l *link) offerRefusedAgain() {
	var txs []*types.Transaction
	for hash := range l.refused {
		if tx := l.pool.Get(hash); tx != nil {
			txs = append(txs, tx)
		}
	}
	clear(l.refused)
	l.offerAgain(txs)
}

// offerAgain goes in order of nonce, since a pool has less room for transactions behind a gap.
func (l *link) offerAgain(txs []*types.Transaction) {
	slices.SortFunc(txs, func(a, b *types.Transaction) int { return cmp.Compare(a.Nonce(), b.Nonce()) })
	for _, tx := range txs {
		l.enqueue(offer{tx: tx})
	}
}

func (l *link) send(ctx context.Context, batch []offer) (run string, err error) {
	txs := make([]*types.Transaction, len(batch))
	for i, o := range batch {
		txs[i] = o.tx
	}
	request, err := rlp.EncodeToBytes(txs)
	if err != nil {
		return "", err
	}
	var reply verdicts
	if err := l.client.call(ctx, "/transactions", request, &reply); err != nil {
		return "", err
	}
	if len(reply.Refusals) != len(batch) {
		return "", fmt.Errorf("%d verdicts on %d transactions", len(reply.Refusals), len(batch))
	}
	for i, refusal := range reply.Refusals {
		if refusal == "" {
			batch[i].settle(nil)
		} else {
			batch[i].settle(errors.New(refusal))
			l.refused[batch[i].tx.Hash()] = true
		}
	}
	return reply.Run, nil
}
