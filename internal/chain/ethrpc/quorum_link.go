package ethrpc

import (
	"context"
	"fmt"
	"math/big"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
)

// stateLasts is an age at which any node that has a block still has its state.
const stateLasts = 25 * time.Second

// OneNode ends a URL whose owner declares that it is a single node, and no load balancer. A fragment is never sent.
const OneNode = "#one-node"

const declareOrList = "if the URL is one node and no load balancer, add " + OneNode + " to it, and otherwise list three"

// MayMix reports whether a list of URLs may give the replies of different nodes, with nobody to outvote them.
func MayMix(urls []string) bool { return len(urls) == 1 && !strings.HasSuffix(urls[0], OneNode) }

// CheckDenial fails with the reason Unchecked if the nodes' word that they have no such transaction proves nothing. A hash names
// no block, so no state can show that the reply came from a node that is current.
func (q *Quorum) CheckDenial() error {
	if !q.mayMix {
		return nil
	}
	return cannotTell(Unchecked, "the one URL shows no such transaction, as a node that lags behind it would: %s", declareOrList)
}

// believeOld is for a block whose hash the state does not know.
func (q *Quorum) believeOld(number uint64) error {
	if !q.mayMix {
		return nil
	}
	return cannotTell(Unchecked, "block %d is too old to check that the one URL shows the right branch: %s", number, declareOrList)
}

// Linked is At for a reader that acts on what it finds by number. One URL may balance over nodes of different branches, with
// nobody to outvote it. So Linked also asks the state of the block whether a header, a receipt or a log is of an ancestor.
// That state knows 256 ancestors, or 8,191 with EIP-2935. Of older blocks it cannot tell, unless the URL ends in OneNode.
func (q *Quorum) Linked(block Header) *Quorum {
	linked := q.At(block)
	linked.pinned.isLinked = q.IsOneURL()
	return linked
}

// IsOneURL reports whether Linked checks more than At.
func (q *Quorum) IsOneURL() bool { return len(q.dialled) == 1 }

// CheckWaiting fails with the reason Moved if a transaction for which the URL of Linked shows no receipt cannot be waiting for a
// block, because its nonce is used. A reply of null names no block, so it may be from a node that lags.
func (q *Quorum) CheckWaiting(ctx context.Context, tx *types.Transaction) error {
	if q.pinned == nil || !q.pinned.isLinked {
		return nil
	}
	from, err := types.Sender(types.LatestSignerForChainID(new(big.Int).SetUint64(q.dialled[0].chainID)), tx)
	if err != nil {
		return cannotTell(Moved, "the node shows a transaction with a bad signature: %v", err)
	}
	used, err := q.Nonce(ctx, from, q.pinned.Hash)
	if err == nil && used > tx.Nonce() {
		return cannotTell(Moved, "the node shows the transaction and no receipt, though block %d has used its nonce", q.pinned.Number)
	}
	return err
}

// link fails with the reason Moved if a block is shown to be no ancestor of that of Linked.
func (q *Quorum) link(ctx context.Context, node *seat, number uint64, hash common.Hash) error {
	if q.pinned == nil {
		return nil
	}
	return q.linkTo(ctx, node, q.pinned.Header, number, hash)
}

// linkTo is link for the ancestors of any block.
func (q *Quorum) linkTo(ctx context.Context, node *seat, head Header, number uint64, hash common.Hash) error {
	if !q.pinned.isLinked || number > head.Number {
		return nil
	} else if number+params.HistoryServeWindow < head.Number {
		return q.believeOld(number)
	}
	if whole, isKnown := node.heads.Peek(head.Hash); isKnown {
		head = whole
	} else if head.Parent == (common.Hash{}) && number < head.Number { // The caller has kept only the block's number and hash.
		var err error
		if head, err = node.HeaderByHash(ctx, head.Hash); err != nil {
			return cannotTell(Moved, "the node does not show the block that it is read at: %v", err)
		}
	}
	var known common.Hash
	switch number {
	case head.Number:
		known = head.Hash
	case head.Number - 1:
		known = head.Parent
	default:
		words, err := node.Call(ctx, ethereum.CallMsg{Data: hashesProgram(head.Number-1, number)}, head.Hash)
		if isAnswer(err) && time.Since(time.Unix(int64(head.Time), 0)) < stateLasts {
			return cannotTell(Moved, "the node does not show the state of block %d: %v", head.Number, err)
		} else if err != nil && !isAnswer(err) {
			return err
		}
		// On some ledgers these are not the hashes that nodes give. The parent's shows that.
		for at := common.HashLength; at+2*common.HashLength <= len(words) && known == (common.Hash{}); at += 2 * common.HashLength {
			if common.Hash(words[at:]) == head.Parent {
				known = common.Hash(words[at+common.HashLength:])
			}
		}
	}
	if known == (common.Hash{}) {
		return q.believeOld(number)
	} else if known != hash {
		return cannotTell(Moved, "the node's block %d is of another branch than its block %d", number, head.Number)
	}
	return nil
}

// hashesProgram is creation code. It returns a zero, since code may not begin with every byte, then the hashes of two blocks by
// BLOCKHASH, and then by EIP-2935.
func hashesProgram(blocks ...uint64) []byte {
	var text string
	for i, number := range blocks {
		text += fmt.Sprintf("67%016x804060%02x52", number, 0x20*(i+1)) + // Store BLOCKHASH's answer.
			fmt.Sprintf("60a052602060%02x602060a073%x5afa50", 0x20*(i+3), params.HistoryStorageAddress[:]) // Call, with the number at 0xa0.
	}
	return common.FromHex(text + "60a05ff3")
}
