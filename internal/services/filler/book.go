package filler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// pagesPerStep bounds a step. Sparse pages grow to 8,192 blocks.
const pagesPerStep = 48

var errLearning = errors.New("it is learning from the ledger what it has at risk")

// book is what the filler has paid and has not got back, as the destination's settled blocks show it.
type book struct {
	end    protocol.End
	filler common.Address
	keep   time.Duration

	// search has the blocks that may hold the newest bookmark, and is nil once that is known. unread has those that are still to be read.
	search *span
	unread bookmark
	// unproven has the blocks whose logs the nodes have yet to show that they keep.
	unproven span
	// at is the last block up to which it was read in full, or zero.
	at uint64

	fills map[common.Hash]*filled
	// closed has the fills that the Minter has taken, until the deliveries that did so have been read.
	closed map[common.Hash]*filled
	// unrepaid has what the Minter took fills for and did not mint to the filler, by the block that did so and its sender. A forged entry's also has its
	// fill's block, with nothing, since a restart needs both to see the loss.
	unrepaid map[loss]protocol.Amount
	// forgedAt is the last block in which an entry that was not the deposit took one of its fills, or zero.
	forgedAt uint64
	oldest   ethrpc.Header // of all those blocks
	totals   *Totals
}

type loss struct {
	block  uint64
	sender common.Address
}

// filled is a lot of which some payments are not repaid.
type filled struct {
	block    uint64
	sender   common.Address
	offer    protocol.Offer
	payments []protocol.Payment
	owed     protocol.Amount // what it paid for those
	fee      protocol.Amount // and would earn by them
	awaited  *big.Int        // a bit for each payment whose delivery has not been read
}

// start tells a new book in which blocks its last fill can be.
func (b *book) start(search span) {
	b.search, b.unproven, b.unread = &search, search, newBookmark(nil, search.to+1)
	b.fills, b.closed, b.unrepaid = map[common.Hash]*filled{}, map[common.Hash]*filled{}, map[loss]protocol.Amount{}
}

// isWhole reports that the book is true of one block, and not part of the way to a later one.
func (b *book) isWhole() bool { return b.at != 0 && b.unread[0].from == b.at+1 }

func (b *book) exposure() (e exposure) {
	for _, f := range b.fills {
		e.add(f.sender, f.owed)
	}
	for lost, amount := range b.unrepaid {
		e.add(lost.sender, amount)
	}
	return e
}

func (b *book) blocks() []uint64 {
	var blocks []uint64
	for lost := range b.unrepaid {
		blocks = append(blocks, lost.block)
	}
	for _, f := range b.fills {
		blocks = append(blocks, f.block)
	}
	return blocks
}

func (b *book) bookmark() bookmark { return newBookmark(b.blocks(), b.unread[0].from) }

// advance makes the book true of a later settled block, or gets nearer to that and returns errLearning.
// hasSent says whether any transaction of the filler's can be in the new blocks.
func (b *book) advance(ctx context.Context, ledger *ethrpc.Quorum, to ethrpc.Header, hasSent bool) error {
	ledger = ledger.At(to)
	if b.isWhole() && !hasSent && len(b.fills) == 0 {
		b.unread[0].from = to.Number + 1
	}
	if b.search != nil {
		if err := b.findBookmark(ctx, ledger); err != nil {
			return err
		}
	}
	if err := b.prove(ctx, ledger); err != nil {
		return err
	}
	if err := b.readOn(ctx, ledger, to); err != nil {
		return err
	}
	b.at = to.Number
	clear(b.closed) // A bookmark leaves out the deliveries that repaid in full.
	return b.expire(ctx, ledger, to)
}

func (b *book) query(topics ...[]common.Hash) ethereum.FilterQuery {
	return ethereum.FilterQuery{Addresses: bridge.Bridge{End: b.end}.Sources(), Topics: topics}
}

func (b *book) topic() []common.Hash { return []common.Hash{common.BytesToHash(b.filler[:])} }

// findBookmark searches back through the loss window for the newest fill that has one. A fill that another program made with this key has none.
func (b *book) findBookmark(ctx context.Context, ledger *ethrpc.Quorum) error {
	pages := 0
	for page, err := range ethrpc.PagesBackward(ctx, ledger, b.query([]common.Hash{bridge.FilledTopic}, nil, b.topic()), b.search.from, b.search.to) {
		if err != nil {
			return err
		}
		if len(page.Logs) > 0 {
			newest, err := ledger.Transaction(ctx, page.Logs[len(page.Logs)-1].TxHash)
			if err != nil {
				return fmt.Errorf("read its last fill: %w", err)
			}
			if mark := bookmarkIn(newest.Data()); mark != nil {
				b.unread, b.unproven.from = mark, max(b.unproven.from, mark[0].from)
				break
			}
			b.unread = newBookmark(nil, page.From)
		}
		b.search.to = page.From - 1
		if pages++; pages == pagesPerStep {
			return errLearning
		}
	}
	b.search = nil
	return nil
}

func (b *book) prove(ctx context.Context, ledger *ethrpc.Quorum) (err error) {
	if b.unproven.from, err = CheckLogs(ctx, ledger, b.unproven.from, b.unproven.to); err == nil && b.unproven.from <= b.unproven.to {
		return errLearning
	}
	return err
}

func (b *book) readOn(ctx context.Context, ledger *ethrpc.Quorum, to ethrpc.Header) error {
	pages := 0
	for {
		next := &b.unread[0]
		for page, err := range ethrpc.Pages(ctx, ledger, b.query([]common.Hash{bridge.FilledTopic}, nil, b.topic()), next.from, min(next.to, to.Number)) {
			if err == nil {
				err = b.readPage(ctx, ledger, page, to)
			}
			if err != nil {
				return err
			}
			next.from = page.To + 1
			if pages++; pages == pagesPerStep {
				return errLearning
			}
		}
		if len(b.unread) == 1 {
			return nil
		}
		b.unread = b.unread[1:]
	}
}

// readPage takes some blocks' fills, and adds what else those blocks did. It changes nothing unless it succeeds.
func (b *book) readPage(ctx context.Context, ledger *ethrpc.Quorum, page ethrpc.Page, to ethrpc.Header) error {
	added, err := b.readFills(ctx, ledger, page.Logs)
	if err != nil {
		return err
	}
	delivered, err := b.readTaken(ctx, ledger, page)
	if err != nil {
		return err
	}
	touched := slices.Collect(maps.Keys(added))
	for _, t := range delivered {
		if b.fills[t.lot] != nil {
			touched = append(touched, t.lot)
		}
	}
	slices.SortFunc(touched, common.Hash.Cmp)
	touched = slices.Compact(touched)
	records, err := readRecords(ctx, ledger, b.end, to.Hash, touched)
	if err != nil {
		return err
	}

	var change Totals
	for id, f := range added {
		b.fills[id], change.Lots, change.Paid = f, change.Lots+1, change.Paid+f.owed
	}
	for i, id := range touched {
		f, before := b.fills[id], *b.fills[id]
		if records[i].Filler != b.filler {
			records[i].Unpaid = new(big.Int)
		}
		if f.owed, f.fee = priceOf(f.payments, f.offer, records[i].Unpaid); f.owed == 0 {
			delete(b.fills, id)
			b.closed[id] = f
		}
		change.Fees += before.fee - min(f.fee, before.fee)
	}
	for _, t := range delivered {
		b.compare(t)
	}
	if b.at != 0 { // What a new process reads has been counted by the one before.
		b.totals.add(change)
	}
	return nil
}

// compare books what a delivery has kept from the filler.
//
// SECURITY: the Minter does not check an entry's amount against its lot, so a cleared fill is not yet a repaid one.
func (b *book) compare(t taken) {
	due := t.amount
	if f := cmp.Or(b.fills[t.lot], b.closed[t.lot]); f != nil && t.place < uint64(len(f.payments)) {
		if due = f.payments[t.place].Amount; due != t.amount {
			b.forgedAt = t.block
			b.unrepaid[loss{f.block, t.sender}] += 0
			b.unrepaid[t.loss] += 0
		}
		if f.awaited.SetBit(f.awaited, int(t.place), 0).Sign() == 0 {
			delete(b.closed, t.lot)
		}
	}
	if !t.isRepaid {
		b.unrepaid[t.loss] += due
	} else if due > t.amount {
		b.unrepaid[t.loss] += due - t.amount
	}
}

func (b *book) isForgotten(block, now ethrpc.Header) bool {
	return block.Time+uint64(b.keep.Seconds()) < now.Time
}

// expire writes off what is older than the loss window, a block at a time.
func (b *book) expire(ctx context.Context, ledger *ethrpc.Quorum, now ethrpc.Header) (err error) {
	for range pagesPerStep {
		blocks := b.blocks()
		if len(blocks) == 0 {
			break
		}
		if first := slices.Min(blocks); first != b.oldest.Number {
			if b.oldest, err = ledger.HeaderByNumber(ctx, first); err != nil {
				return err
			}
		}
		if !b.isForgotten(b.oldest, now) {
			break
		}
		maps.DeleteFunc(b.unrepaid, func(lost loss, _ protocol.Amount) bool { return lost.block == b.oldest.Number })
		maps.DeleteFunc(b.fills, func(_ common.Hash, f *filled) bool { return f.block == b.oldest.Number })
	}
	return nil
}
