package ethrpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
)

const (
	// controls is how often ConfirmAbsent asks for a transaction, and for others that must be there.
	controls = 10
	// controlWithin is how many blocks it searches for those.
	controlWithin = 1024
)

var errUnconfirmed = errors.New("it does not repeat its denial beside that block, and may be a load balancer")

// checkDenial asks again for a transaction that a node has denied, in one batch with the view's block. It returns an error if
// the reply lacks the block, or has the transaction. Where batches are split or not served, only ConfirmAbsent can tell.
//
// SECURITY: a load balancer can send the block's request to a current node, and the transaction's to one that lags. A denial
// names no block, so only a batch ties the two together. A WebSocket does so already.
func (v *View) checkDenial(ctx context.Context, of Client, tx common.Hash) error {
	one, ok := of.(member)
	if !ok || one.nodes[0].subscribes() {
		return nil
	}
	var block *wireHeader
	var shown *json.RawMessage
	batch := []rpc.BatchElem{
		{Method: "eth_getBlockByNumber", Args: []any{hexutil.Uint64(v.Block.Number), false}, Result: &block},
		{Method: "eth_getTransactionByHash", Args: []any{tx}, Result: &shown},
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	client, err := one.nodes[0].connect(ctx)
	if err == nil {
		err = client.BatchCallContext(ctx, batch)
	}
	err = cmp.Or(err, batch[0].Error, batch[1].Error)
	if isRateLimit(err) || err == nil && (block == nil || block.Hash != v.Block.Hash || shown != nil) {
		return errUnconfirmed
	}
	return nil
}

// mayBeBalanced reports whether two requests to one of the view's URLs can reach different nodes.
func (v *View) mayBeBalanced() bool {
	return slices.ContainsFunc(v.members, func(node Client) bool {
		one, ok := node.(member)
		return ok && !one.nodes[0].subscribes()
	})
}

// ConfirmAbsent returns a *CannotTellError unless the nodes that lack a transaction's receipt are shown to have the view's
// blocks. Call it before an answer says that no block has the transaction.
//
// SECURITY: a denial names no block, and a load balancer may split a batch. So the request is repeated, and shuffled with as many
// for the ledger's newest transactions, which a node that lags lacks too. Unless a balancer goes by the hash, it sends exactly
// the former to such a node at most once in 184,756 times.
func (v *View) ConfirmAbsent(ctx context.Context, tx common.Hash) error {
	if !v.mayBeBalanced() {
		return nil
	}
	_, err := vote(ctx, v.members, textOf, func(ctx context.Context, index int) (bool, error) {
		err := untilFound(ctx, func() error { return v.confirmAbsent(ctx, v.members[index].(member), tx) })
		if errors.Is(err, ErrNotFound) {
			err = cannotTell(Moved, "a node lacks the newest transactions up to block %d, and may be one of several behind a load balancer", v.Block.Number)
		} else if err != nil && !errors.Is(err, ErrCannotTell) {
			err = cannotTell(TooFew, "%v", err)
		}
		return true, err
	})
	return err
}

// confirmAbsent returns ErrNotFound if the node lags.
func (v *View) confirmAbsent(ctx context.Context, node member, tx common.Hash) error {
	newest, err := v.newestTransactions(ctx, node)
	if err != nil || len(newest.Transactions) == 0 {
		return err
	}
	included := cannotTell(Moved, "a node has transaction %s in a block, and has also denied that", tx)
	if slices.Contains(newest.Transactions, tx) {
		return included
	}
	var asked []common.Hash
	for i := range controls {
		asked = append(asked, tx, newest.Transactions[i%len(newest.Transactions)])
	}
	rand.Shuffle(len(asked), func(i, j int) { asked[i], asked[j] = asked[j], asked[i] })
	_, err = Each(ctx, node, len(asked), func(ctx context.Context, i int) (none bool, _ error) {
		placed, err := Request[struct {
			Block     *hexutil.Uint64 `json:"blockNumber"`
			BlockHash *common.Hash    `json:"blockHash"`
		}](ctx, node.Nodes, "eth_getTransactionByHash", asked[i])
		switch {
		case err != nil && !errors.Is(err, ErrNotFound):
			return none, err
		case asked[i] != tx && (placed.BlockHash == nil || *placed.BlockHash != newest.Hash):
			return none, ErrNotFound
		case asked[i] == tx && placed.Block != nil && uint64(*placed.Block) <= v.Block.Number:
			return none, included
		}
		return none, nil
	})
	return err
}

type listedBlock struct {
	wireHeader
	Transactions []common.Hash `json:"transactions"`
}

// newestListed is what newestTransactions has found at a block.
type newestListed struct {
	listedBlock
	upTo common.Hash
}

// newestTransactions returns the last block of the view's branch that has any, or else the first block.
func (v *View) newestTransactions(ctx context.Context, node member) (listedBlock, error) {
	next, last := v.Block, &node.nodes[0].lastListed
	for width := uint64(1); v.Block.Number-next.Number < controlWithin; width = min(2*width, MaxParallel) {
		blocks, err := Each(ctx, node, int(min(width, next.Number+1)), func(ctx context.Context, i int) (listedBlock, error) {
			return Request[listedBlock](ctx, node.Nodes, "eth_getBlockByNumber", hexutil.Uint64(next.Number-uint64(i)), false)
		})
		if err != nil {
			return listedBlock{}, err
		}
		for _, block := range blocks {
			if block.Hash != next.Hash {
				return listedBlock{}, cannotTell(Moved, "block %d, as a node gave it, is not on the branch of block %d", next.Number, v.Block.Number)
			}
			known := last.Load()
			isKnown := known != nil && known.upTo == block.Hash
			if isKnown {
				block = known.listedBlock
			}
			if isKnown || len(block.Transactions) > 0 || next.Number == 0 {
				last.Store(&newestListed{block, v.Block.Hash})
				return block, nil
			}
			next = Header{Number: next.Number - 1, Hash: block.Parent}
		}
	}
	return listedBlock{}, cannotTell(Stale, "the last %d blocks have no transaction by which to check a denial: list nodes by WebSocket", controlWithin)
}

// ConfirmWaiting is ConfirmAbsent for a transaction that a node has shown. Its sender's nonce at the view's block usually decides that.
func (v *View) ConfirmWaiting(ctx context.Context, tx common.Hash) error {
	if !v.mayBeBalanced() {
		return nil
	}
	signed, err := findOnAny(ctx, v.members, func(ctx context.Context, node Client) (*types.Transaction, error) {
		text, err := Request[json.RawMessage](ctx, node.(member).Nodes, "eth_getTransactionByHash", tx)
		if shown := new(types.Transaction); err == nil && shown.UnmarshalJSON(text) == nil && shown.Hash() == tx {
			return shown, nil
		}
		return nil, ErrNotFound
	})
	if err == nil && signed.ChainId().Sign() > 0 {
		if sender, err := types.Sender(types.LatestSignerForChainID(signed.ChainId()), signed); err == nil {
			if next, err := (voters{v.Client, v.members}).Nonce(ctx, sender, v.Block.Hash); err == nil && next <= signed.Nonce() {
				return nil
			}
		}
	}
	return v.ConfirmAbsent(ctx, tx)
}
