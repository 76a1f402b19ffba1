package ethrpc

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// Majority returns a client that takes a header by number or tag, logs, a call's result or a receipt only from more than half
// of the listed nodes. It is not a Group.
func Majority(ledger Group) Client { return majority{ledger, ledger} }

type majority struct {
	Client
	group Group
}

// most returns the equal answers of more than half of the nodes. A revert and ErrNotFound count as answers.
func most[T any](ctx context.Context, m majority, request func(context.Context, Client) (T, error), key func(T) string) (agreed []T, err error) {
	members := m.group.Members()
	if len(members) == 1 {
		answer, err := request(ctx, m.Client)
		return []T{answer}, err
	}
	var failure error
	votes := map[string][]T{}
	askAll(ctx, members, request, func(got reply[T]) progress {
		var vote string
		switch {
		case got.err == nil:
			vote = "=" + key(got.answer)
		case errors.Is(got.err, ErrNotFound):
			vote = "not found"
		case IsRevert(got.err):
			vote = "reverted"
		default:
			failure = cmp.Or(failure, got.err)
			return notYet
		}
		if votes[vote] = append(votes[vote], got.answer); 2*len(votes[vote]) <= len(members) {
			return notYet
		}
		agreed, err = votes[vote], got.err
		return done
	})
	if agreed == nil {
		return make([]T, 1), cmp.Or(failure, cannotTell(Split, "no more than half of the nodes give the same answer"))
	}
	return agreed, err
}

func (m majority) HeaderByNumber(ctx context.Context, number uint64) (Header, error) {
	agreed, err := most(ctx, m, func(ctx context.Context, node Client) (Header, error) { return node.HeaderByNumber(ctx, number) },
		func(h Header) string { return fmt.Sprint(h.Number, h.Hash, h.Parent, h.Time) })
	return agreed[0], err
}

// HeaderByTag returns the newest block that the tag has reached on more than half of the nodes.
func (m majority) HeaderByTag(ctx context.Context, tag string) (Header, error) {
	members := m.group.Members()
	if len(members) == 1 {
		return m.Client.HeaderByTag(ctx, tag)
	}
	var tagged []Header
	var failure error
	askAll(ctx, members, func(ctx context.Context, node Client) (Header, error) { return node.HeaderByTag(ctx, tag) },
		func(got reply[Header]) progress {
			if failure = cmp.Or(failure, got.err); got.err == nil {
				tagged = append(tagged, got.answer)
			}
			if 2*len(tagged) > len(members) {
				return enough
			}
			return notYet
		})
	if 2*len(tagged) <= len(members) {
		return Header{}, failure
	}
	slices.SortFunc(tagged, func(a, b Header) int { return cmp.Compare(b.Number, a.Number) })
	return tagged[len(members)/2], nil
}

// TagsOn returns a client whose tags are those of a block's branch. If the ledger is a Majority, they are voted on.
// A tag before block since makes nothing final that the caller cares for, and is not linked to the block.
//
// SECURITY: a load balancer can send two requests to nodes on different branches, so only parent hashes show whose tag it is.
func (a *Ancestry) TagsOn(ledger Client, block Header, since uint64) Client {
	return tagsOn{ledger, block, func(ctx context.Context, index int, node Client, tagged Header) error {
		if tagged.Number < since {
			return nil
		}
		known, _ := a.nodes.LoadOrStore(index, new(parents))
		return known.(*parents).linkNewest(ctx, node, tagged, block, a.Known)
	}}
}

// tagCheck is a further check of one node's tag.
type tagCheck func(ctx context.Context, index int, node Client, tagged Header) error

type tagsOn struct {
	Client
	block Header
	check tagCheck
}

func (t tagsOn) HeaderByTag(ctx context.Context, tag string) (Header, error) {
	members := []Client{t.Client}
	if m, ok := t.Client.(majority); ok {
		members = m.group.Members()
	}
	return tagOnBranch(ctx, members, tag, t.block, t.check)
}

func (m majority) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	agreed, err := most(ctx, m, func(ctx context.Context, node Client) ([]byte, error) { return node.Call(ctx, call, at) },
		func(result []byte) string { return string(result) })
	return agreed[0], err
}

func (m majority) Receipt(ctx context.Context, tx common.Hash) (Receipt, error) {
	agreed, err := most(ctx, m, func(ctx context.Context, node Client) (Receipt, error) { return node.Receipt(ctx, tx) },
		func(r Receipt) string { return fmt.Sprint(r.Block, r.BlockHash, r.Succeeded) })
	return agreed[0], err
}

// Logs leaves out a block's time unless the nodes give the same one, since some give none.
func (m majority) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	agreed, err := most(ctx, m, func(ctx context.Context, node Client) ([]types.Log, error) { return node.Logs(ctx, query) }, digestOf)
	logs := agreed[0]
	for _, others := range agreed[1:] {
		for i := 0; err == nil && i < len(logs); i++ {
			if others[i].BlockTimestamp != logs[i].BlockTimestamp {
				logs[i].BlockTimestamp = 0
			}
		}
	}
	return logs, err
}

func digestOf(logs []types.Log) string {
	digest := sha256.New()
	for _, log := range logs {
		digest.Write(fmt.Appendln(nil, log.BlockNumber, log.Index, log.Removed, len(log.Topics), len(log.Data)))
		digest.Write(slices.Concat(log.BlockHash[:], log.TxHash[:], log.Address[:]))
		for _, topic := range log.Topics {
			digest.Write(topic[:])
		}
		digest.Write(log.Data)
	}
	return string(digest.Sum(nil))
}
