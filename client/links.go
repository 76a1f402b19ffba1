package client

import (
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

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

var linkedTopic = references.GetABI().Events["Linked"].ID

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

// bare returns the call that runs a link without any payment. It works while the bridge is paused.
func (l Link) bare(state ledgerState, sender common.Address, notes []byte) Call {
	return Call{To: state.Contracts.References, Data: references.PackLink(sender, bindings.Link{Previous: l.Previous, Id: l.ID, Tags: packNotes(notes)})}
}

// Tag is logged with a payment of a linked batch, so that a sender who has lost its records can recognise the payment.
type Tag [4]byte

// tailsMark ends the tags of a link that has tails. Its odd byte tells them from twice as many tags.
const tailsMark = 1

// packTags returns what a link logs for some orders: their tags, and then their tails if any has one.
func packTags(orders []LinkedOrder) (tags []byte) {
	var tails []byte
	for _, order := range orders {
		tags, tails = append(tags, order.Tag[:]...), append(tails, order.Tail[:]...)
	}
	if slices.ContainsFunc(tails, func(b byte) bool { return b != 0 }) {
		return slices.Concat(tags, tails, []byte{tailsMark})
	}
	return tags
}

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

// packNotes pads some notes with bytes that each give the padding's length.
func packNotes(notes []byte) []byte {
	if len(notes) == 0 {
		return nil
	}
	padding := len(Tag{}) - (len(notes)+notesRemainder)%len(Tag{})
	return slices.Concat(notes, slices.Repeat([]byte{byte(padding)}, padding))
}

// unpackNotes returns nil unless packNotes wrote what a link has logged.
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
func (c *Client) LastLink(ctx context.Context, side protocol.Side, sender common.Address) (ChainEnd, error) {
	at, err := c.source(side.Outbound()).lookCurrent(ctx)
	if err != nil {
		return ChainEnd{}, err
	}
	return at.lastLink(ctx, sender)
}

// NewestBlockTime returns the timestamp of the block at which LastLink would read.
func (c *Client) NewestBlockTime(ctx context.Context, side protocol.Side) (time.Time, error) {
	at, err := c.source(side.Outbound()).lookCurrent(ctx)
	if err != nil {
		return time.Time{}, err
	}
	return time.Unix(int64(at.head.Time), 0), nil
}

// lookCurrent is look, but fails if the nodes are behind. Its callers share what they read at one block.
func (l *endpoint) lookCurrent(ctx context.Context) (*view, error) {
	at, err := l.look(ctx)
	if err != nil {
		return nil, err
	} else if at.behind != nil {
		return nil, at.behind
	}
	if last := l.current.Load(); last != nil && last.head.Hash == at.head.Hash {
		return last, nil
	}
	l.current.Store(at)
	return at, nil
}

func (v *view) lastLink(ctx context.Context, sender common.Address) (ChainEnd, error) {
	return v.links.get(ctx, sender, func() (ChainEnd, error) {
		state, err := v.state(ctx)
		if err != nil {
			return ChainEnd{}, err
		}
		last, err := bridge.View(ctx, v.RPC, state.Contracts.References, v.head.Hash, references.PackLastLink(sender), references.UnpackLastLink)
		return ChainEnd{last.Hash, last.BlockNumber}, v.named(err)
	})
}

// LinksBack reads a sender's chain back from a final link to the first, with the payments of each. It yields the links
// newest first, in pages of at least one link and at most one block more than 10,000 payments.
func (c *Client) LinksBack(ctx context.Context, side protocol.Side, sender common.Address, end ChainEnd) iter.Seq2[[]LoggedLink, error] {
	at, err := c.source(side.Outbound()).look(ctx)
	if err != nil {
		return func(yield func([]LoggedLink, error) bool) { yield(nil, err) }
	}
	return at.linksBack(ctx, sender, end)
}

// linksBack reads only final blocks, so it goes on if the view's own block is replaced.
func (v *view) linksBack(ctx context.Context, sender common.Address, end ChainEnd) iter.Seq2[[]LoggedLink, error] {
	walk := func(yield func([]LoggedLink, error) bool) error {
		state, err := v.state(ctx)
		if err != nil || end == (ChainEnd{}) {
			return err
		}
		for page, err := range ethrpc.PagesBackward(ctx, v.unpinned, linkedFilter(state, sender), v.DeployedAt, end.Block) {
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
		return fmt.Errorf("%s has a link in block %d: %w", sender, end.Block, errNoLog)
	}
	return func(yield func([]LoggedLink, error) bool) {
		if err := walk(yield); err != nil {
			yield(nil, v.named(err))
		}
	}
}

func linkedFilter(state ledgerState, sender common.Address) ethereum.FilterQuery {
	return filter([]common.Address{state.Contracts.References}, linkedTopic, addressTopic(sender))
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
func (v *view) readLinks(ctx context.Context, sender common.Address, logs []types.Log, end ChainEnd) (links []LoggedLink, _ error) {
	first, last := logs[0].BlockNumber, logs[len(logs)-1].BlockNumber
	var queued, paid []types.Log
	var oldest ethrpc.Header
	read := func(into *[]types.Log, topics ...common.Hash) ethrpc.Task {
		return func(ctx context.Context) (err error) {
			*into, err = v.unpinned.Logs(ctx, between(filter(v.Ends(), topics...), first, last))
			return err
		}
	}
	if err := v.unpinned.Parallel(ctx,
		read(&queued, bridge.QueuedTopic, common.Hash{}, common.Hash{}, addressTopic(sender)), read(&paid, paidTopic, addressTopic(sender)),
		func(ctx context.Context) (err error) { oldest, err = v.unpinned.HeaderByNumber(ctx, first); return err },
	); err != nil {
		return nil, err
	}
	paying := map[common.Hash][]types.Log{}
	for _, log := range append(queued, paid...) {
		paying[log.TxHash] = append(paying[log.TxHash], log)
	}
	for _, log := range slices.Backward(logs) {
		link, tags, err := parseLinked(&log)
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
func (v *view) tagged(logs []types.Log, tags []TaggedPayment) (payments []TaggedPayment, _ error) {
	for i := range logs {
		if err := eachUse(v.Bridge, &logs[i], func(used ownRef, _ uint64, payment *Payment, _ entryID) {
			payments = append(payments, TaggedPayment{Payment: *payment, Ref: used.ref})
		}); err != nil {
			return nil, err
		}
	}
	// SECURITY: a payment whose log the nodes leave out would count as unpaid, and be paid again.
	if len(payments) != len(tags) {
		return nil, fmt.Errorf("it has %d tags and %d payments: %w", len(tags), len(payments), errNoLog)
	}
	for i := range tags {
		payments[i].Tag, payments[i].Tail = tags[i].Tag, tags[i].Tail
	}
	return payments, nil
}

func parseLinked(log *types.Log) (link LoggedLink, tags []TaggedPayment, _ error) {
	event, err := references.UnpackLinkedEvent(log)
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

// CutChain ends the key's chain with a link that no batch names, so that no batch which was made before can run any more,
// whoever holds it. It returns that link once it is final. It works while the bridge is paused, and logs any notes.
func (c *Client) CutChain(ctx context.Context, key Key, side protocol.Side, notes ...byte) (end ChainEnd, _ error) {
	id, isOurs := NewLink(LinkHash{}).ID, map[LinkHash]bool{}
	_, _, err := c.ensure(ctx, c.source(side.Outbound()), key, idempotentCall{
		done: func(at *view) (_ bool, err error) {
			end, err = at.lastLink(ctx, key.Address())
			return isOurs[end.Hash], err
		},
		next: func(at *view) (step, error) {
			link := Link{end.Hash, id}
			isOurs[link.Hash()] = true
			state, err := at.state(ctx)
			return step{Call: link.bare(state, key.Address(), notes)}, err
		},
		final: func(at *view) (bool, error) {
			final, err := at.deepestFinal(ctx)
			return end.Block <= final, err
		},
	})
	return end, err
}

// deepestFinal returns the newest block that is final in every lane.
func (v *view) deepestFinal(ctx context.Context) (uint64, error) {
	if v.isAlone {
		return 0, v.behind
	}
	rule, err := v.rule(ctx)
	if err != nil {
		return 0, err
	}
	return rule.FinalBlock(protocol.Lanes-1, v.head.Number), nil
}
