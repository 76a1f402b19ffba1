package reading

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

var linkedTopic = bridge.References.GetABI().Events["Linked"].ID

// LinkHash names the end of a sender's chain of batches on one ledger. It is zero before the first.
type LinkHash [24]byte

// Link is a place in a sender's chain of batches. The ledger runs a linked batch only straight after the one that it names,
// so of all the transactions that name one Previous, at most one runs.
type Link struct {
	Previous LinkHash
	ID       common.Hash // random, and never zero
}

// NewLink returns a link that follows another.
func NewLink(previous LinkHash) Link {
	link := Link{Previous: previous}
	rand.Read(link.ID[:])
	return link
}

// Hash is the end of the chain once the link has run.
func (l Link) Hash() LinkHash {
	return LinkHash(crypto.Keccak256(common.RightPadBytes(l.Previous[:], common.HashLength), l.ID[:]))
}

// Tag is logged with a payment of a linked batch, so that a sender who has lost its records can recognise the payment.
type Tag [4]byte

// TailsMark ends the tags of a link that has tails. Its odd byte tells them from twice as many tags.
const TailsMark = 1

// unpackTags reads what packTags wrote, as payments that have only their Tag and Tail.
func unpackTags(logged []byte) []TaggedPayment {
	const size = len(Tag{})
	tails := make([]byte, len(logged))
	if half := len(logged) / 2; len(logged)%(2*size) == 1 {
		logged, tails = logged[:half], logged[half:]
	}
	tagged := make([]TaggedPayment, len(logged)/size)
	for i := range tagged {
		tagged[i].Tag, tagged[i].Tail = Tag(logged[i*size:]), Tag(tails[i*size:])
	}
	return tagged
}

// notesRemainder is the length of logged notes modulo that of a tag. Tags leave 0, and with tails 1.
const notesRemainder = 2

// PackNotes pads some notes with bytes that each give the padding's length.
func PackNotes(notes []byte) []byte {
	if len(notes) == 0 {
		return nil
	}
	padding := len(Tag{}) - (len(notes)+notesRemainder)%len(Tag{})
	return slices.Concat(notes, slices.Repeat([]byte{byte(padding)}, padding))
}

// unpackNotes returns nil unless PackNotes wrote what a link has logged.
func unpackNotes(logged []byte) []byte {
	if len(logged)%len(Tag{}) != notesRemainder {
		return nil
	}
	return logged[:max(len(logged)-int(logged[len(logged)-1]), 0)]
}

// ChainEnd is a link that has run, and its block. It is zero before the first.
type ChainEnd struct {
	Hash  LinkHash
	Block uint64
}

// LoggedLink is a link as the ledger ran it.
type LoggedLink struct {
	ChainEnd
	Previous ChainEnd
	// Since is the timestamp of its block or of an earlier one.
	Since    time.Time
	Payments []TaggedPayment
	Notes    []byte
}

// TaggedPayment is a payment of a linked batch.
type TaggedPayment struct {
	Payment
	Ref       common.Hash
	Tag, Tail Tag
}

// LastLink returns the end of a sender's chain, at the newest block that most nodes of one ledger have.
func (c *Reader) LastLink(ctx context.Context, side protocol.Side, sender common.Address) (ChainEnd, error) {
	at, err := c.Ledgers[side].LookCurrent(ctx)
	if err != nil {
		return ChainEnd{}, err
	}
	return at.LastLink(ctx, sender)
}

// LastLinkAt is LastLink for the chain that another route's end keeps on the same ledger.
func (c *Reader) LastLinkAt(ctx context.Context, side protocol.Side, end, sender common.Address) (ChainEnd, error) {
	at, err := c.Ledgers[side].LookCurrent(ctx)
	if err != nil {
		return ChainEnd{}, err
	}
	references, err := bridge.View(ctx, at.RPC, end, at.Head.Hash, bridge.Endpoint.PackReferences(), bridge.Endpoint.UnpackReferences)
	if err != nil {
		return ChainEnd{}, at.Named(err)
	}
	return at.lastLinkIn(ctx, references, sender)
}

// LinkOf reads the link that ends a sender's chain from its log.
func (c *Reader) LinkOf(ctx context.Context, side protocol.Side, sender common.Address, end ChainEnd) (Link, error) {
	at, err := c.Ledgers[side].Look(ctx)
	if err != nil {
		return Link{}, err
	}
	state, err := at.State(ctx)
	if err != nil {
		return Link{}, err
	}
	logs, err := at.RPC.Logs(ctx, Between(LinkedFilter(state, sender), end.Block, end.Block))
	for i := range logs {
		if event, err := bridge.References.UnpackLinkedEvent(&logs[i]); err == nil && (Link{event.Previous.Hash, event.Id}).Hash() == end.Hash {
			return Link{event.Previous.Hash, event.Id}, nil
		}
	}
	return Link{}, at.Named(cmp.Or(err, ErrNoLog))
}

// NewestBlockTime returns the timestamp of the block at which LastLink would read.
func (c *Reader) NewestBlockTime(ctx context.Context, side protocol.Side) (time.Time, error) {
	at, err := c.Ledgers[side].LookCurrent(ctx)
	if err != nil {
		return time.Time{}, err
	}
	return time.Unix(int64(at.Head.Time), 0), nil
}

// LookCurrent is Look, but fails if the nodes are behind. Its callers share what they read at one block.
func (l *Ledger) LookCurrent(ctx context.Context) (*View, error) {
	at, err := l.Look(ctx)
	if err != nil {
		return nil, err
	} else if at.Behind != nil {
		return nil, at.Behind
	}
	if last := l.current.Load(); last != nil && last.Head.Hash == at.Head.Hash {
		return last, nil
	}
	l.current.Store(at)
	return at, nil
}

// LastHead returns the block that LookCurrent last found, or the zero Header. It asks no node.
func (l *Ledger) LastHead() ethrpc.Header { return cmp.Or(l.current.Load(), new(View)).Head }

// LastLink reads the end of a sender's chain once.
func (v *View) LastLink(ctx context.Context, sender common.Address) (ChainEnd, error) {
	return v.links.Get(ctx, sender, func() (ChainEnd, error) {
		state, err := v.State(ctx)
		if err != nil {
			return ChainEnd{}, err
		}
		return v.lastLinkIn(ctx, state.Contracts.References, sender)
	})
}

func (v *View) lastLinkIn(ctx context.Context, references, sender common.Address) (ChainEnd, error) {
	last, err := bridge.View(ctx, v.RPC, references, v.Head.Hash, bridge.References.PackLastLink(sender), bridge.References.UnpackLastLink)
	return ChainEnd{last.Hash, last.BlockNumber}, v.Named(err)
}

// LinksBack reads a sender's chain back from a final link to the first, with the payments of each. It yields the links
// newest first, in pages of at least one link and at most one block more than 10,000 payments.
func (c *Reader) LinksBack(ctx context.Context, side protocol.Side, sender common.Address, end ChainEnd) iter.Seq2[[]LoggedLink, error] {
	at, err := c.Ledgers[side].Look(ctx)
	if err != nil {
		return func(yield func([]LoggedLink, error) bool) { yield(nil, err) }
	}
	return at.LinksBack(ctx, sender, end)
}

// LinksBack reads only final blocks, so it goes on if the view's own block is replaced.
func (v *View) LinksBack(ctx context.Context, sender common.Address, end ChainEnd) iter.Seq2[[]LoggedLink, error] {
	walk := func(yield func([]LoggedLink, error) bool) error {
		state, err := v.State(ctx)
		if err != nil || end == (ChainEnd{}) {
			return err
		}
		for page, err := range ethrpc.PagesBackward(ctx, v.Unpinned, LinkedFilter(state, sender), v.DeployedAt, end.Block) {
			for rest := page.Logs; err == nil && len(rest) > 0; {
				var links []LoggedLink
				first := startOfLastPage(rest)
				if links, err = v.readLinks(ctx, sender, rest[first:], end); len(links) > 0 {
					if end = links[len(links)-1].Previous; !yield(links, nil) || end == (ChainEnd{}) {
						return nil
					}
				}
				rest = rest[:first]
			}
			if err != nil {
				return err
			} else if end.Block >= page.From {
				break
			}
		}
		return fmt.Errorf("%s has a link in block %d: %w", sender, end.Block, ErrNoLog)
	}
	return func(yield func([]LoggedLink, error) bool) {
		if err := walk(yield); err != nil {
			yield(nil, v.Named(err))
		}
	}
}

// LinkedFilter selects a sender's Linked events.
func LinkedFilter(state LedgerState, sender common.Address) ethereum.FilterQuery {
	return Filter([]common.Address{state.Contracts.References}, linkedTopic, AddressTopic(sender))
}

// startOfLastPage splits some Linked events between two blocks.
func startOfLastPage(logs []types.Log) int {
	const paymentsPerPage = 10_000
	first := len(logs) - 1
	for size := len(logs[first].Data); first > 0; first-- {
		if size += len(logs[first-1].Data); size > paymentsPerPage*len(Tag{}) && logs[first-1].BlockNumber != logs[first].BlockNumber {
			break
		}
	}
	return first
}

// readLinks returns those of some Linked events that lead up to a link, newest first.
func (v *View) readLinks(ctx context.Context, sender common.Address, logs []types.Log, end ChainEnd) (links []LoggedLink, _ error) {
	first, last := logs[0].BlockNumber, logs[len(logs)-1].BlockNumber
	var queued, paid []types.Log
	var oldest ethrpc.Header
	read := func(into *[]types.Log, topics ...common.Hash) ethrpc.Task {
		return func(ctx context.Context) (err error) {
			*into, err = v.Unpinned.Logs(ctx, Between(Filter(v.Ends(), topics...), first, last))
			return err
		}
	}
	if err := v.Unpinned.Parallel(ctx,
		read(&queued, bridge.QueuedTopic, common.Hash{}, common.Hash{}, AddressTopic(sender)), read(&paid, PaidTopic, AddressTopic(sender)),
		func(ctx context.Context) (err error) { oldest, err = v.Unpinned.HeaderByNumber(ctx, first); return err },
	); err != nil {
		return nil, err
	}
	paying := map[common.Hash][]types.Log{}
	for _, log := range append(queued, paid...) {
		paying[log.TxHash] = append(paying[log.TxHash], log)
	}
	for _, log := range slices.Backward(logs) {
		link, tags, err := ParseLinked(&log)
		if err == nil && link.ChainEnd == end {
			link.Since = time.Unix(int64(oldest.Time), 0)
			link.Payments, err = v.tagged(paying[log.TxHash], tags)
			links, end = append(links, link), link.Previous
		}
		if err != nil {
			return nil, fmt.Errorf("transaction %s: %w", log.TxHash, err)
		}
	}
	return links, nil
}

// tagged pairs the payments of one transaction with their tags.
func (v *View) tagged(logs []types.Log, tags []TaggedPayment) (payments []TaggedPayment, _ error) {
	for i := range logs {
		if err := eachUse(v.Bridge, &logs[i], func(used OwnRef, _ uint64, payment *Payment, _ EntryID) {
			payments = append(payments, TaggedPayment{Payment: *payment, Ref: used.Hash})
		}); err != nil {
			return nil, err
		}
	}
	// SECURITY: a payment whose log the nodes leave out would count as unpaid, and be paid again.
	if len(payments) != len(tags) {
		return nil, fmt.Errorf("it has %d tags and %d payments: %w", len(tags), len(payments), ErrNoLog)
	}
	for i := range tags {
		payments[i].Tag, payments[i].Tail = tags[i].Tag, tags[i].Tail
	}
	return payments, nil
}

// ParseLinked decodes a Linked event. Its payments have only their tags.
func ParseLinked(log *types.Log) (link LoggedLink, tags []TaggedPayment, _ error) {
	event, err := bridge.References.UnpackLinkedEvent(log)
	if err != nil {
		return link, nil, err
	}
	link.ChainEnd = ChainEnd{Link{event.Previous.Hash, event.Id}.Hash(), log.BlockNumber}
	link.Previous = ChainEnd{event.Previous.Hash, event.Previous.BlockNumber}
	if link.Notes = unpackNotes(event.Tags); link.Notes != nil {
		return link, nil, nil
	}
	return link, unpackTags(event.Tags), nil
}

// PaidByLinks returns the references that a sender's chain has paid up to a link. It may lack those of some block and the ones before it.
func (c *Reader) PaidByLinks(ctx context.Context, side protocol.Side, sender common.Address, after uint64, end ChainEnd) (map[common.Hash]bool, error) {
	isPaid := map[common.Hash]bool{}
	if end.Block <= after {
		return isPaid, nil
	}
	for links, err := range c.LinksBack(ctx, side, sender, end) {
		if err != nil {
			return nil, err
		}
		for _, link := range links {
			for _, payment := range link.Payments {
				isPaid[payment.Ref] = true
			}
		}
		if links[len(links)-1].Previous.Block <= after {
			break
		}
	}
	return isPaid, nil
}
