package ethrpc

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
)

// Contents is the hashes of a block's transactions, and of its parent.
type Contents struct {
	Parent       common.Hash   `json:"parentHash"`
	Transactions []common.Hash `json:"transactions"`
}

// Contents returns those of one block.
func (n *Nodes) Contents(ctx context.Context, block common.Hash) (Contents, error) {
	contents, err := Request[Contents](ctx, n, "eth_getBlockByHash", block, false)
	if err == nil && contents.Transactions == nil {
		err = errors.New("a node gave a block without its transactions")
	}
	return contents, err
}

// ContentsOf returns a block's contents as more than half of the nodes give them, or as any does if there are too few for a liar.
//
// SECURITY: a missing receipt may only be late. A block that is read by its hash is complete, however far the node or its index lags.
func ContentsOf(ctx context.Context, ledger Client, block common.Hash) (Contents, error) {
	members := membersOf(ledger)
	read := func(ctx context.Context, node Client) (Contents, error) {
		lister, ok := node.(interface {
			Contents(context.Context, common.Hash) (Contents, error)
		})
		if !ok {
			return Contents{}, errors.New("the node lists no block's transactions")
		}
		return lister.Contents(ctx, block)
	}
	if !MayHaveLiar(ledger) {
		return findOnAny(ctx, members, read)
	}
	return vote(ctx, members, func(c Contents) string { return fmt.Sprint(c) },
		func(ctx context.Context, index int) (Contents, error) { return read(ctx, members[index]) })
}
