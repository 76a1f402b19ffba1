package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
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
func (l Link) bare(state ledgerState, sender common.Address) Call {
	return Call{To: state.Contracts.References, Data: references.PackLink(sender, bindings.Link{Previous: l.Previous, Id: l.ID})}
}

// Tag is logged with a payment of a linked batch, so that a sender who has lost its records can recognise the payment.
type Tag [4]byte

// ChainEnd is a link that has run, and its block. It is zero before the first.
type ChainEnd struct {
	Hash  LinkHash
	Block uint64
}

// LoggedLink is a link as the ledger ran it.
type LoggedLink struct {
	ChainEnd
	Previous ChainEnd
	Payments []TaggedPayment
}

// TaggedPayment is a payment of a linked batch.
type TaggedPayment struct {
	Payment
	Ref common.Hash
	Tag Tag
}

// LastLink returns the end of a sender's chain, at the newest block that most nodes of one ledger have.
func (c *Client) LastLink(ctx context.Context, side protocol.Side, sender common.Address) (ChainEnd, error) {
	at, err := c.source(side.Outbound()).look(ctx)
	if err != nil {
		return ChainEnd{}, err
	}
	if at.behind != nil {
		return ChainEnd{}, at.behind
	}
	return at.lastLink(ctx, sender)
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

// LinksUpTo returns a link and those before it in its block, newest first, with their payments. To read a chain back, call
// it again with the Previous of the last.
func (c *Client) LinksUpTo(ctx context.Context, side protocol.Side, sender common.Address, end ChainEnd) ([]LoggedLink, error) {
	at, err := c.source(side.Outbound()).look(ctx)
	if err != nil {
		return nil, err
	}
	return at.linksUpTo(ctx, sender, end)
}

func (v *view) linksUpTo(ctx context.Context, sender common.Address, end ChainEnd) (chain []LoggedLink, _ error) {
	block := end.Block
	links, err := v.linksIn(ctx, sender, block)
	if err != nil {
		return nil, v.named(err)
	}
	for _, link := range slices.Backward(links) {
		if link.ChainEnd == end {
			chain, end = append(chain, link), link.Previous
		}
	}
	if end.Block == block {
		return nil, fmt.Errorf("%s has a link of %s in block %d: %w", v.name, sender, block, errNoLog)
	}
	return chain, nil
}

func linkedFilter(state ledgerState, sender common.Address) ethereum.FilterQuery {
	return filter([]common.Address{state.Contracts.References}, linkedTopic, addressTopic(sender))
}

// linksIn reads a sender's links in one block. The payments of each are logged straight after it.
func (v *view) linksIn(ctx context.Context, sender common.Address, block uint64) (links []LoggedLink, _ error) {
	state, err := v.state(ctx)
	if err != nil {
		return nil, err
	}
	queries := []ethereum.FilterQuery{
		linkedFilter(state, sender),
		filter(v.Ends(), bridge.QueuedTopic, common.Hash{}, common.Hash{}, addressTopic(sender)),
		filter(v.Ends(), paidTopic, addressTopic(sender)),
	}
	replies, err := ethrpc.Each(ctx, v.RPC, len(queries), func(ctx context.Context, i int) ([]types.Log, error) {
		return v.RPC.Logs(ctx, between(queries[i], block, block))
	})
	if err != nil {
		return nil, err
	}
	paying := slices.Concat(replies[1:]...)
	slices.SortFunc(paying, func(a, b types.Log) int { return int(a.Index) - int(b.Index) })
	for i := range replies[0] {
		link, err := v.parseLink(&replies[0][i], paying)
		if err != nil {
			return nil, err
		}
		links = append(links, link)
	}
	return links, nil
}

// parseLink decodes a Linked event, and gives each of its tags the next payment of its transaction.
func (v *view) parseLink(log *types.Log, paying []types.Log) (LoggedLink, error) {
	link, tags, err := parseLinked(log)
	for i := 0; err == nil && i < len(paying) && len(link.Payments) < len(tags); i++ {
		if paying[i].TxHash == log.TxHash && paying[i].Index > log.Index {
			err = eachUse(v.Bridge, &paying[i], func(used ownRef, _ uint64, payment *Payment) {
				link.Payments = append(link.Payments, TaggedPayment{Payment: *payment, Ref: used.ref})
			})
		}
	}
	if err != nil {
		return link, err
	}
	// SECURITY: a payment whose log the nodes leave out would count as unpaid, and be paid again.
	if len(link.Payments) != len(tags) {
		return link, fmt.Errorf("transaction %s has %d tags and %d payments: %w", log.TxHash, len(tags), len(link.Payments), errNoLog)
	}
	for i, tag := range tags {
		link.Payments[i].Tag = tag
	}
	return link, nil
}

func parseLinked(log *types.Log) (link LoggedLink, tags []Tag, _ error) {
	event, err := references.UnpackLinkedEvent(log)
	if err != nil {
		return link, nil, err
	}
	link.ChainEnd = ChainEnd{Link{event.Previous.Hash, event.Id}.Hash(), log.BlockNumber}
	link.Previous = ChainEnd{event.Previous.Hash, event.Previous.BlockNumber}
	for rest := event.Tags; len(rest) >= len(Tag{}); rest = rest[len(Tag{}):] {
		tags = append(tags, Tag(rest))
	}
	return link, tags, nil
}

// CutChain ends the key's chain with a link that no batch names, so that no batch which was made before can run any more,
// whoever holds it. It returns that link once it is final. It works while the bridge is paused.
func (c *Client) CutChain(ctx context.Context, key Key, side protocol.Side) (end ChainEnd, _ error) {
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
			return step{Call: link.bare(state, key.Address())}, err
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
