package ethrpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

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

// MayBeBalanced reports whether two requests to one of the view's URLs can reach different nodes.
func (v *View) MayBeBalanced() bool {
	return slices.ContainsFunc(v.members, func(node Client) bool {
		one, ok := node.(member)
		return ok && !one.nodes[0].subscribes()
	})
}

// LastUse is the last block in which the bridge did anything to a transfer, or 0. On a ledger that has long been quiet, its
// transactions stand in for the newest.
type LastUse struct {
	Block uint64
	// Link returns an error unless the block of that hash is on the view's branch.
	Link func(context.Context, common.Hash) error
}

// ConfirmAbsent returns a *CannotTellError unless the nodes that lack a transaction's receipt are shown to have the view's
// blocks. Call it before an answer says that no block has the transaction. If isQuiet, they are shown to have those up to the
// last use only, and the answer may say no more than that the transaction carried no transfer.
//
// SECURITY: a denial names no block, and a load balancer may split a batch. So the request is repeated, and shuffled with as many
// for the ledger's newest transactions, which a node that lags lacks too. Unless a balancer goes by the hash, it sends exactly
// the former to such a node at most once in 184,756 times.
func (v *View) ConfirmAbsent(ctx context.Context, tx common.Hash, lastUse func(context.Context) (LastUse, error)) (isQuiet bool, _ error) {
	if !v.MayBeBalanced() {
		return false, nil
	}
	var stoodIn atomic.Bool
	_, err := vote(ctx, v.members, textOf, func(ctx context.Context, index int) (bool, error) {
		node := v.members[index].(member)
		err := untilFound(ctx, func() error {
			newest, err := v.newestTransactions(ctx, node, lastUse)
			if err != nil {
				return err
			}
			if newest.standsIn {
				stoodIn.Store(true)
			}
			return v.confirmAbsent(ctx, node, tx, newest)
		})
		if errors.Is(err, ErrNotFound) {
			err = cannotTell(Moved, "a node lacks the newest transactions up to block %d, and may be one of several behind a load balancer", v.Block.Number)
		} else if err != nil && !errors.Is(err, ErrCannotTell) {
			err = cannotTell(TooFew, "%v", err)
		}
		return true, err
	})
	return stoodIn.Load(), err
}

// confirmAbsent returns ErrNotFound if the node lags.
func (v *View) confirmAbsent(ctx context.Context, node member, tx common.Hash, newest listedBlock) error {
	if len(newest.Transactions) == 0 {
		return nil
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
	_, err := Each(ctx, node, len(asked), func(ctx context.Context, i int) (none bool, _ error) {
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
	standsIn     bool
}

// newestListed is what newestTransactions has found, and the last blocks of which that holds. Views come out of order.
type newestListed struct {
	listedBlock
	at []common.Hash
	// empty has the parents of blocks without transactions, so that a search which runs out of time is not lost.
	empty map[common.Hash]common.Hash
}

// newestTransactions returns the last block of the view's branch that has any, or else the first block. If it is too far back to
// be found, that of lastUse takes its place.
func (v *View) newestTransactions(ctx context.Context, node member, lastUse func(context.Context) (LastUse, error)) (listedBlock, error) {
	select { // Requests that come together share one search.
	case node.nodes[0].listing <- struct{}{}:
		defer func() { <-node.nodes[0].listing }()
	case <-ctx.Done():
		return listedBlock{}, ctx.Err()
	}
	next, last := v.Block, &node.nodes[0].lastListed
	if last.empty == nil || len(last.empty) > 4*controlWithin {
		last.empty = map[common.Hash]common.Hash{}
	}
	var passed []common.Hash
	keep := func(block listedBlock) (listedBlock, error) {
		last.listedBlock, last.at = block, slices.Clone(passed[:min(len(passed), linkedWithin)])
		return block, nil
	}
	var read []listedBlock // from next back
	for width := uint64(1); v.Block.Number-next.Number < controlWithin; read = read[min(1, len(read)):] {
		if slices.Contains(last.at, next.Hash) {
			passed = append(passed, last.at...)
			return keep(last.listedBlock)
		}
		passed = append(passed, next.Hash)
		if _, isEmpty := last.empty[next.Hash]; !isEmpty {
			if len(read) == 0 {
				var err error
				if read, err = Each(ctx, node, int(min(width, next.Number+1)), func(ctx context.Context, i int) (listedBlock, error) {
					return listedAt(ctx, node, next.Number-uint64(i))
				}); err != nil {
					return listedBlock{}, err
				}
				if width = min(2*width, MaxParallel); width == MaxParallel { // Like a long link, it is worth waiting for a quota.
					walksOf(node).toBlocks.walkedAt.Store(new(time.Now()))
				}
			}
			if read[0].Hash != next.Hash {
				return listedBlock{}, cannotTell(Moved, "block %d, as a node gave it, is not on the branch of block %d", next.Number, v.Block.Number)
			}
			if len(read[0].Transactions) > 0 || next.Number == 0 {
				return keep(read[0])
			}
			last.empty[next.Hash] = read[0].Parent
		}
		next = Header{Number: next.Number - 1, Hash: last.empty[next.Hash]}
	}
	use, err := lastUse(ctx)
	if err != nil {
		return listedBlock{}, err
	}
	var block listedBlock
	if use.Block > 0 {
		if block, err = listedAt(ctx, node, use.Block); err != nil {
			return listedBlock{}, err
		}
		if len(block.Transactions) == 0 {
			return listedBlock{}, errQuiet
		}
		if err = use.Link(ctx, block.Hash); err != nil {
			return listedBlock{}, err
		}
	}
	block.standsIn = true
	return keep(block)
}

var errQuiet = cannotTell(Stale, "the last %d blocks have no transaction by which to check a denial: list nodes by WebSocket", controlWithin)

func listedAt(ctx context.Context, node member, number uint64) (listedBlock, error) {
	return Request[listedBlock](ctx, node.Nodes, "eth_getBlockByNumber", hexutil.Uint64(number), false)
}

// ConfirmWaiting is ConfirmAbsent for a transaction that a node has shown. Its sender's nonce at the view's block usually decides that.
func (v *View) ConfirmWaiting(ctx context.Context, tx common.Hash) error {
	if !v.MayBeBalanced() {
		return nil
	}
	signed, err := findOnAny(ctx, v.members, func(ctx context.Context, node Client) (*types.Transaction, error) {
		text, err := Request[json.RawMessage](ctx, node.(member).Nodes, "eth_getTransactionByHash", tx)
		if shown := new(types.Transaction); err == nil && shown.UnmarshalJSON(text) == nil && shown.Hash() == tx {
			return shown, nil
		}
		return nil, ErrNotFound
	})
	if err == nil {
		var signer types.Signer = types.HomesteadSigner{} // for one that names no chain
		if signed.ChainId().Sign() > 0 {
			signer = types.LatestSignerForChainID(signed.ChainId())
		}
		if sender, err := types.Sender(signer, signed); err == nil {
			if next, err := (voters{v.Client, v.members}).Nonce(ctx, sender, v.Block.Hash); err == nil && next <= signed.Nonce() {
				return nil
			}
		}
	}
	isQuiet, err := v.ConfirmAbsent(ctx, tx, func(context.Context) (LastUse, error) { return LastUse{}, errQuiet })
	if err == nil && isQuiet { // It may have reverted after the last use.
		return errQuiet
	}
	return err
}
