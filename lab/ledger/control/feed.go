package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"net/http"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"

	"trestle.example/trestle/lab/ledger/entry"
	"trestle.example/trestle/lab/ledger/peer"
)

const (
	// grace is how long an entry waits for the other validators' copies, one of which may be earlier.
	grace = 500 * time.Millisecond
	// readAhead bounds the entries held for a visitor that is slow.
	readAhead = 64

	receiptsTimeout = 30 * time.Second
)

// Publication is one entry of a ledger's log.
type Publication struct {
	Seq uint64
	// At is when the entry was committed and first let out to other nodes, by that validator's clock.
	At time.Time
	// Blocks is one block, or the new branch of a reorg, oldest first, or none for any other entry.
	Blocks   []Block
	Replaced int           // how many blocks they orphan
	Dropped  []common.Hash // orphaned transactions that will never return
	Halted   bool
	// Counterfeit is announced before the block that carries it out. Every later block with that number does so.
	Counterfeit *Counterfeit
}

// Block is a block with its receipts, which match its header.
type Block struct {
	*types.Block
	Receipts types.Receipts
	Gas      entry.Gas
}

// Follow visits everything that the ledger has published and will publish, orphans included, in order and
// once each, until visit fails or ctx ends. It listens to all the validators, so it needs only one.
func (l Ledger) Follow(ctx context.Context, visit func(Publication) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var streams sync.WaitGroup
	defer streams.Wait()
	defer cancel()

	copies := &inbox{validators: len(l), next: 1, waiting: map[uint64]*arrival{}, changed: make(chan struct{})}
	clients := make([]*peer.Client, len(l))
	for i, node := range l {
		clients[i] = peer.NewClient(node.URL, node.URL, node.header())
		defer clients[i].Close()
	}
	streams.Go(func() {
		peer.Follow(ctx, clients, copies.wanted, func(from *peer.Client, record entry.Record) error {
			return copies.put(ctx, from.ID, record)
		}, slog.New(slog.DiscardHandler))
	})
	for {
		record, err := copies.take(ctx)
		if err != nil {
			return err
		}
		publication, err := l.complete(ctx, record)
		if err != nil {
			return err
		}
		if err := visit(publication); err != nil {
			return err
		}
	}
}

func (l Ledger) complete(ctx context.Context, record entry.Record) (Publication, error) {
	e, err := record.Decode()
	if err != nil {
		return Publication{}, err
	}
	p := Publication{
		Seq: e.Seq, At: time.Unix(0, int64(record.PublishedNs)),
		Replaced: int(e.Replaced), Dropped: e.Dropped, Halted: e.Halted, Counterfeit: e.Counterfeit,
	}
	for i, block := range e.Blocks {
		receipts, err := l.receipts(ctx, e.Seq, block)
		if err != nil {
			return p, err
		}
		p.Blocks = append(p.Blocks, Block{Block: block, Receipts: receipts})
		if i < len(e.Gas) {
			p.Blocks[i].Gas = e.Gas[i]
		}
	}
	return p, nil
}

// receipts asks every validator, again and again, until one has them.
func (l Ledger) receipts(ctx context.Context, seq uint64, block *types.Block) (types.Receipts, error) {
	if len(block.Transactions()) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan []byte, len(l))
	for _, node := range l {
		go func() {
			for again := true; again; again = peer.Pause(ctx) {
				attempt, cancel := context.WithTimeout(ctx, receiptsTimeout)
				stored, err := node.fetch(attempt, http.MethodGet, fmt.Sprintf("/receipts/%d/%s", seq, block.Hash()), nil)
				cancel()
				if err == nil {
					answers <- stored
					return
				}
			}
		}()
	}
	select {
	case stored := <-answers:
		receipts, err := decodeReceipts(stored, block)
		if err != nil {
			return nil, fmt.Errorf("receipts of block %d (%s): %w", block.Number(), block.Hash(), err)
		}
		return receipts, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func decodeReceipts(data []byte, block *types.Block) (types.Receipts, error) {
	var stored []*types.ReceiptForStorage
	if err := rlp.DecodeBytes(data, &stored); err != nil {
		return nil, err
	}
	receipts := make(types.Receipts, len(stored))
	for i, receipt := range stored {
		receipts[i] = (*types.Receipt)(receipt)
	}
	txs := block.Transactions()
	rules := *params.AllDevChainProtocolChanges // only for recovering the sender of a contract's creation
	rules.ChainID = txs[0].ChainId()
	if err := receipts.DeriveFields(&rules, block.Hash(), block.NumberU64(), block.Time(), block.BaseFee(), new(big.Int), txs); err != nil {
		return nil, err
	}
	if types.DeriveSha(receipts, trie.NewStackTrie(nil)) != block.ReceiptHash() {
		return nil, errors.New("they do not match the header")
	}
	return receipts, nil
}

// inbox merges the validators' streams, and keeps the earliest time of each entry. A validator that was
// frozen, cut off or wiped learns of an entry late; the one that published it did not.
type inbox struct {
	validators int

	mu      sync.Mutex
	next    uint64
	waiting map[uint64]*arrival
	changed chan struct{}
}

type arrival struct {
	record entry.Record
	first  time.Time
	from   map[string]bool
}

func (b *inbox) wanted() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.next
}

func (b *inbox) put(ctx context.Context, from string, record entry.Record) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for record.Seq >= b.next+readAhead {
		if err := b.wait(ctx, nil); err != nil {
			return err
		}
	}
	if record.Seq < b.next {
		return nil
	}
	a := b.waiting[record.Seq]
	if a == nil {
		a = &arrival{record: record, first: time.Now(), from: map[string]bool{}}
		b.waiting[record.Seq] = a
	}
	a.record.PublishedNs, a.from[from] = min(a.record.PublishedNs, record.PublishedNs), true
	b.announce()
	return nil
}

func (b *inbox) take(ctx context.Context) (entry.Record, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for {
		var graceOver <-chan time.Time
		if a := b.waiting[b.next]; a != nil {
			if len(a.from) == b.validators || time.Since(a.first) >= grace {
				delete(b.waiting, b.next)
				b.next++
				b.announce()
				return a.record, nil
			}
			graceOver = time.After(time.Until(a.first.Add(grace)))
		}
		if err := b.wait(ctx, graceOver); err != nil {
			return entry.Record{}, err
		}
	}
}

func (b *inbox) announce() {
	close(b.changed)
	b.changed = make(chan struct{})
}

// wait lets go of the lock until something changes.
func (b *inbox) wait(ctx context.Context, timeout <-chan time.Time) error {
	changed := b.changed
	b.mu.Unlock()
	defer b.mu.Lock()
	select {
	case <-changed:
	case <-timeout:
	case <-ctx.Done():
	}
	return ctx.Err()
}
