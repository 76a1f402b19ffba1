package ethrpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
)

// Request makes any JSON-RPC call. A result of null is ErrNotFound.
func Request[T any](ctx context.Context, n *Nodes, method string, args ...any) (T, error) {
	ask := func() (T, error) {
		return hedgeWithRetry(ctx, n, func(ctx context.Context, node *node) (T, error) { return requestOne[T](ctx, node, method, args...) })
	}
	if n.mayTear(args) {
		return untilSteady(ask)
	}
	return ask()
}

// RequestAll makes a call of every node, and returns the results of those that give one before ctx ends.
func RequestAll[T any](ctx context.Context, n *Nodes, method string, args ...any) (answers []T) {
	askAll(ctx, n.Members(), func(ctx context.Context, one Client) (T, error) {
		return requestOne[T](ctx, one.(member).nodes[0], method, args...)
	}, func(got reply[T]) progress {
		if got.err == nil {
			answers = append(answers, got.answer)
		}
		return notYet
	})
	return answers
}

func requestOne[T any](ctx context.Context, node *node, method string, args ...any) (answer T, err error) {
	var result *T
	if err := node.call(ctx, &result, method, args...); err != nil {
		return answer, err
	}
	if result == nil {
		return answer, fmt.Errorf("%s: %s: %w", node.name, method, ErrNotFound)
	}
	return *result, nil
}

// Undenied returns a transaction that some node gives by its hash, or nil if any says that it has none before ctx ends.
func (n *Nodes) Undenied(ctx context.Context, hash common.Hash) (found *types.Transaction) {
	askAll(ctx, n.Members(), func(ctx context.Context, one Client) (*types.Transaction, error) {
		return requestOne[*types.Transaction](ctx, one.(member).nodes[0], "eth_getTransactionByHash", hash)
	}, func(got reply[*types.Transaction]) progress {
		if errors.Is(got.err, ErrNotFound) {
			found = nil
			return done
		}
		if got.err == nil && got.answer.Hash() == hash {
			found = got.answer
		}
		return notYet
	})
	return found
}

// Unrefused offers a transaction to every node. It reports whether some node has it now, and none refused it before ctx ended.
func (n *Nodes) Unrefused(ctx context.Context, tx *types.Transaction) (isHeld bool) {
	askAll(ctx, n.Members(), func(ctx context.Context, one Client) (none struct{}, _ error) {
		return none, one.Send(ctx, tx)
	}, func(got reply[struct{}]) progress {
		if got.err == nil || IsAlreadyKnown(got.err) {
			isHeld = true
		} else if isRefusedByPool(got.err) {
			isHeld = false
			return done
		}
		return notYet
	})
	return isHeld
}

// MayBeDisplaced offers a transaction to the nodes that count its nonce as taken, and then to those that gave no count, but to
// none that has the nonce free. It reports whether one of them refused it. Each round of requests may take patience.
//
// SECURITY: among several nodes that gave no count, an empty mempool cannot be told from the others. So it reports true and
// offers them nothing, unless they all are down.
func (n *Nodes) MayBeDisplaced(ctx context.Context, patience time.Duration, sender common.Address, tx *types.Transaction) (mayBe bool) {
	members := n.Members()
	uncounted := slices.Clone(members)
	round := func(asked []Client, ask func(context.Context, Client) (bool, error), tells func(reply[bool]) bool) bool {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		askAll(ctx, asked, ask, func(got reply[bool]) progress {
			if mayBe = tells(got); mayBe {
				return done
			}
			return notYet
		})
		return mayBe
	}
	isRefusal := func(got reply[bool]) bool { return isRefusedByPool(got.err) && !IsAlreadyKnown(got.err) }
	round(members, func(ctx context.Context, one Client) (isCounted bool, _ error) {
		next, err := requestOne[hexutil.Uint64](ctx, one.(member).nodes[0], "eth_getTransactionCount", sender, "pending")
		if err != nil || uint64(next) <= tx.Nonce() {
			return err == nil, nil
		}
		return true, one.Send(ctx, tx)
	}, func(got reply[bool]) bool {
		if isCounted := got.answer; isCounted {
			uncounted[got.member] = nil
		}
		return isRefusal(got)
	})
	uncounted = slices.DeleteFunc(uncounted, func(one Client) bool { return one == nil })
	isUp := func(ctx context.Context, one Client) (bool, error) {
		_, err := requestOne[json.RawMessage](ctx, one.(member).nodes[0], "eth_getTransactionByHash", tx.Hash())
		return err == nil || isAnswer(err), nil
	}
	offer := func(ctx context.Context, one Client) (bool, error) { return false, one.Send(ctx, tx) }
	return mayBe || len(uncounted) > 1 && round(uncounted, isUp, func(got reply[bool]) bool { return got.answer }) ||
		len(uncounted) > 0 && round(uncounted, offer, isRefusal)
}

// HasTransaction reports whether any node has a transaction in a block or in its mempool. Mempools differ between
// nodes, so the answer is false only if more than half of the nodes say so. They may be out of date: a denial that is
// passed on must come from View.HasTransaction.
func (n *Nodes) HasTransaction(ctx context.Context, tx common.Hash) (bool, error) {
	_, err := findOnAny(ctx, n.Members(), func(ctx context.Context, node Client) (json.RawMessage, error) {
		return Request[json.RawMessage](ctx, node.(member).Nodes, "eth_getTransactionByHash", tx)
	})
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// wireHeader trusts the node's block hash instead of computing it, because header fields differ between chains.
type wireHeader struct {
	Number  *hexutil.Uint64 `json:"number"`
	Hash    common.Hash     `json:"hash"`
	Parent  common.Hash     `json:"parentHash"`
	Time    hexutil.Uint64  `json:"timestamp"`
	BaseFee hexutil.Big     `json:"baseFeePerGas"`
	GasUsed hexutil.Uint64  `json:"gasUsed"`
	MaxGas  hexutil.Uint64  `json:"gasLimit"`
}

func (w wireHeader) decode() (Header, error) {
	if w.Number == nil || w.Hash == (common.Hash{}) {
		return Header{}, errors.New("the node sent a block without its number or hash")
	}
	return Header{uint64(*w.Number), w.Hash, w.Parent, uint64(w.Time), w.BaseFee.ToInt(), uint64(w.GasUsed), uint64(w.MaxGas)}, nil
}

// HeaderByHash implements Client.
func (n *Nodes) HeaderByHash(ctx context.Context, hash common.Hash) (Header, error) {
	header, err := n.header(ctx, "eth_getBlockByHash", hash)
	if err != nil {
		n.benchSource(ctx, hash)
	}
	return header, err
}

// HeaderByNumber implements Client.
func (n *Nodes) HeaderByNumber(ctx context.Context, number uint64) (Header, error) {
	return n.header(ctx, "eth_getBlockByNumber", hexutil.Uint64(number))
}

// HeaderByTag implements Client.
func (n *Nodes) HeaderByTag(ctx context.Context, tag string) (Header, error) {
	return n.header(ctx, "eth_getBlockByNumber", tag)
}

func (n *Nodes) header(ctx context.Context, method string, block any) (Header, error) {
	header, err := Request[wireHeader](ctx, n, method, block, false)
	if err != nil {
		return Header{}, err
	}
	return header.decode()
}

// Logs implements Client.
func (n *Nodes) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	filter := map[string]any{"address": query.Addresses}
	if len(query.Topics) > 0 {
		filter["topics"] = query.Topics
	}
	if query.BlockHash != nil {
		filter["blockHash"] = query.BlockHash
	} else {
		filter["fromBlock"], filter["toBlock"] = (*hexutil.Big)(query.FromBlock), (*hexutil.Big)(query.ToBlock)
	}
	return Request[[]types.Log](ctx, n, "eth_getLogs", filter)
}

// Call implements Client.
func (n *Nodes) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	output, err := Request[hexutil.Bytes](ctx, n, "eth_call", messageOf(call), atBlock(at))
	if len(output) == 0 { // A revert or an empty result may be true, but no other node has confirmed it.
		n.benchSource(ctx, at)
	}
	return output, err
}

// EstimateGas implements Client. It names the block by number, since the specification allows no hash here.
func (n *Nodes) EstimateGas(ctx context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error) {
	number, isKnown := n.nodes[0].numbers.Peek(at)
	if !isKnown {
		header, err := n.HeaderByHash(ctx, at)
		if err != nil {
			return 0, err
		}
		number = header.Number
	}
	gas, err := Request[hexutil.Uint64](ctx, n, "eth_estimateGas", messageOf(call), hexutil.Uint64(number))
	return uint64(gas), err
}

func messageOf(call ethereum.CallMsg) map[string]any {
	message := map[string]any{"from": call.From, "to": call.To, "input": hexutil.Bytes(call.Data)}
	if call.Gas != 0 {
		message["gas"] = hexutil.Uint64(call.Gas)
	}
	if call.Value != nil {
		message["value"] = (*hexutil.Big)(call.Value)
	}
	return message
}

// Nonce implements Client.
func (n *Nodes) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	nonce, err := Request[hexutil.Uint64](ctx, n, "eth_getTransactionCount", account, atBlock(at))
	return uint64(nonce), err
}

// Balance implements Client.
func (n *Nodes) Balance(ctx context.Context, account common.Address, at common.Hash) (*big.Int, error) {
	balance, err := Request[hexutil.Big](ctx, n, "eth_getBalance", account, atBlock(at))
	return balance.ToInt(), err
}

// Code returns an account's code, which is empty unless it is a contract.
func (n *Nodes) Code(ctx context.Context, account common.Address, at common.Hash) ([]byte, error) {
	return Request[hexutil.Bytes](ctx, n, "eth_getCode", account, atBlock(at))
}

// SuggestTip implements Client.
func (n *Nodes) SuggestTip(ctx context.Context) (*big.Int, error) {
	tip, err := Request[hexutil.Big](ctx, n, "eth_maxPriorityFeePerGas")
	return tip.ToInt(), err
}

// MedianTip implements Client.
func (n *Nodes) MedianTip(ctx context.Context, block uint64) (*big.Int, error) {
	history, err := Request[struct {
		Reward [1][1]hexutil.Big `json:"reward"`
	}](ctx, n, "eth_feeHistory", hexutil.Uint64(1), hexutil.Uint64(block), []int{50})
	return history.Reward[0][0].ToInt(), err
}

// Send implements Client.
func (n *Nodes) Send(ctx context.Context, tx *types.Transaction) error {
	raw, err := tx.MarshalBinary()
	if err != nil {
		return fmt.Errorf("encode a transaction: %w", err)
	}
	send := func(ctx context.Context, node *node) (*node, error) {
		_, err := requestOne[json.RawMessage](ctx, node, "eth_sendRawTransaction", hexutil.Bytes(raw))
		return node, err
	}
	answerer, err := hedgeWithRetry(ctx, n, send)
	if isPermanent(err) && !IsAlreadyKnown(err) {
		n.bench(answerer) // No other node was asked, so the next offer goes to one that may disagree.
	}
	if IsNonceUsed(err) { // An earlier attempt whose reply was lost may have sent this same transaction.
		if _, missing := n.Receipt(ctx, tx.Hash()); missing == nil {
			err = nil
		}
	}
	if err == nil || IsAlreadyKnown(err) {
		// A node can accept a transaction and pass it on to nobody, so the others get it too.
		for _, other := range n.nodes {
			if latest, _ := n.standing(other); other != answerer && !latest.isDown() {
				ctx, release := other.untilAbandoned(context.WithoutCancel(ctx))
				go func() {
					defer release()
					_, _ = send(ctx, other)
				}()
			}
		}
	}
	return err
}

// Receipt implements Client.
func (n *Nodes) Receipt(ctx context.Context, tx common.Hash) (Receipt, error) {
	receipt, err := Request[struct {
		Block     hexutil.Uint64 `json:"blockNumber"`
		BlockHash common.Hash    `json:"blockHash"`
		Status    hexutil.Uint64 `json:"status"`
		GasUsed   hexutil.Uint64 `json:"gasUsed"`
	}](ctx, n, receiptMethod, tx)
	succeeded := uint64(receipt.Status) == types.ReceiptStatusSuccessful
	return Receipt{uint64(receipt.Block), receipt.BlockHash, succeeded, uint64(receipt.GasUsed)}, err
}

// blockByHash names a block as EIP-1898 does.
type blockByHash struct {
	Hash common.Hash `json:"blockHash"`
}

func atBlock(hash common.Hash) any { return blockByHash{hash} }
