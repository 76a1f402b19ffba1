package ethrpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"strings"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
)

// Request makes any JSON-RPC call. A result of null is ErrNotFound.
func Request[T any](ctx context.Context, n *Node, method string, args ...any) (T, error) {
	ask := func() (T, error) {
		return persist(ctx, n, func() (none T, _ error) {
			var result *T
			if err := n.read(ctx, &result, method, args...); err != nil {
				return none, err
			}
			if result == nil {
				return none, fmt.Errorf("%s: %s: %w", n.name, method, ErrNotFound)
			}
			return *result, nil
		})
	}
	if n.mayTear(args) {
		return untilSteady(ask)
	}
	return ask()
}

// wireHeader trusts the node's block hash instead of computing it, because header fields differ between chains.
type wireHeader struct {
	Number   *hexutil.Uint64 `json:"number"`
	Hash     common.Hash     `json:"hash"`
	Parent   common.Hash     `json:"parentHash"`
	Time     hexutil.Uint64  `json:"timestamp"`
	BaseFee  hexutil.Big     `json:"baseFeePerGas"`
	GasUsed  hexutil.Uint64  `json:"gasUsed"`
	MaxGas   hexutil.Uint64  `json:"gasLimit"`
	Accesses *common.Hash    `json:"blockAccessListHash,omitempty"` // EIP-7928, which came with Amsterdam
	Bloom    string          `json:"logsBloom,omitempty"`
}

func (w wireHeader) decode() (Header, error) {
	if w.Number == nil || w.Hash == (common.Hash{}) {
		return Header{}, errors.New("the node sent a block without its number or hash")
	}
	hasLogs := strings.TrimLeft(w.Bloom, "0x") != ""
	return Header{uint64(*w.Number), w.Hash, w.Parent, uint64(w.Time), w.BaseFee.ToInt(), uint64(w.GasUsed), uint64(w.MaxGas), w.Accesses != nil, hasLogs}, nil
}

// HeaderByHash implements Client.
func (n *Node) HeaderByHash(ctx context.Context, hash common.Hash) (Header, error) {
	return n.header(ctx, "eth_getBlockByHash", hash)
}

// HeaderByNumber implements Client.
func (n *Node) HeaderByNumber(ctx context.Context, number uint64) (Header, error) {
	return n.header(ctx, "eth_getBlockByNumber", hexutil.Uint64(number))
}

// HeaderByTag implements Client.
func (n *Node) HeaderByTag(ctx context.Context, tag string) (Header, error) {
	return n.header(ctx, "eth_getBlockByNumber", tag)
}

func (n *Node) header(ctx context.Context, method string, block any) (Header, error) {
	header, err := Request[wireHeader](ctx, n, method, block, false)
	if err != nil {
		return Header{}, err
	}
	return header.decode()
}

// Logs implements Client.
func (n *Node) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	filter := map[string]any{"address": query.Addresses}
	if len(query.Topics) > 0 {
		filter["topics"] = query.Topics
	}
	if query.BlockHash != nil {
		filter["blockHash"] = query.BlockHash
	} else {
		filter["fromBlock"], filter["toBlock"] = (*hexutil.Big)(query.FromBlock), (*hexutil.Big)(query.ToBlock)
	}
	logs, err := Request[LogList](ctx, n, "eth_getLogs", filter)
	if !errors.Is(err, ErrNotFound) {
		return logs, err
	}
	// SECURITY: some nodes say null for no logs, but that must not pass for the logs of a block that the node lacks.
	// The block may arrive meanwhile, so null counts only when it is said after the node has shown the block.
	if query.BlockHash != nil {
		_, err = n.HeaderByHash(ctx, *query.BlockHash)
	} else if query.ToBlock != nil {
		_, err = n.HeaderByNumber(ctx, query.ToBlock.Uint64())
	}
	if err != nil {
		return nil, err
	}
	if logs, err = Request[LogList](ctx, n, "eth_getLogs", filter); errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	return logs, err
}

// Call implements Client.
func (n *Node) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	return Request[hexutil.Bytes](ctx, n, "eth_call", messageOf(call), atBlock(at))
}

// EstimateGas implements Client. It names the block by number, since the specification allows no hash here.
func (n *Node) EstimateGas(ctx context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error) {
	number, isKnown := n.numbers.Peek(at)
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

// messageOf names the bytes "data", as viem does. Some nodes ignore the specification's "input", and others refuse both together.
func messageOf(call ethereum.CallMsg) map[string]any {
	message := map[string]any{"from": call.From, "to": call.To, "data": hexutil.Bytes(call.Data)}
	if call.Gas != 0 {
		message["gas"] = hexutil.Uint64(call.Gas)
	}
	if call.Value != nil {
		message["value"] = (*hexutil.Big)(call.Value)
	}
	return message
}

// Nonce implements Client.
func (n *Node) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	nonce, err := Request[hexutil.Uint64](ctx, n, "eth_getTransactionCount", account, atBlock(at))
	return uint64(nonce), err
}

// Balance implements Client.
func (n *Node) Balance(ctx context.Context, account common.Address, at common.Hash) (*big.Int, error) {
	balance, err := Request[hexutil.Big](ctx, n, "eth_getBalance", account, atBlock(at))
	return balance.ToInt(), err
}

// Code returns an account's code, which is empty unless it is a contract.
func (n *Node) Code(ctx context.Context, account common.Address, at common.Hash) ([]byte, error) {
	return Request[hexutil.Bytes](ctx, n, "eth_getCode", account, atBlock(at))
}

// PendingNonce returns the first nonce of an account that neither a block nor the node's mempool has used.
func (n *Node) PendingNonce(ctx context.Context, account common.Address) (uint64, error) {
	nonce, err := Request[hexutil.Uint64](ctx, n, "eth_getTransactionCount", account, "pending")
	return uint64(nonce), err
}

// Transaction returns a transaction from a block or the mempool. One that does not have that hash and chain is ErrNotFound, and
// so is one of a type that only its own chain knows.
func (n *Node) Transaction(ctx context.Context, hash common.Hash) (*types.Transaction, error) {
	text, err := Request[json.RawMessage](ctx, n, "eth_getTransactionByHash", hash)
	if err != nil {
		return nil, err
	}
	shown := new(types.Transaction)
	if shown.UnmarshalJSON(text) != nil || shown.Hash() != hash || shown.Protected() && shown.ChainId().Uint64() != n.chainID {
		return nil, ErrNotFound
	}
	return shown, nil
}

// SuggestTip implements Client.
func (n *Node) SuggestTip(ctx context.Context) (*big.Int, error) {
	tip, err := Request[hexutil.Big](ctx, n, "eth_maxPriorityFeePerGas")
	return tip.ToInt(), err
}

// Send implements Client.
func (n *Node) Send(ctx context.Context, tx *types.Transaction) error {
	raw, err := tx.MarshalBinary()
	if err != nil {
		return fmt.Errorf("encode a transaction: %w", err)
	}
	_, err = Request[json.RawMessage](ctx, n, "eth_sendRawTransaction", hexutil.Bytes(raw))
	if isNonceUsed(err) { // An earlier attempt whose reply was lost may have sent this same transaction.
		if _, missing := n.Receipt(ctx, tx.Hash()); missing == nil {
			err = nil
		}
	}
	return err
}

// Receipt implements Client.
func (n *Node) Receipt(ctx context.Context, tx common.Hash) (Receipt, error) {
	receipt, err := Request[struct {
		Block     hexutil.Uint64 `json:"blockNumber"`
		BlockHash common.Hash    `json:"blockHash"`
		Status    hexutil.Uint64 `json:"status"`
		GasUsed   hexutil.Uint64 `json:"gasUsed"`
		From      common.Address `json:"from"`
	}](ctx, n, receiptMethod, tx)
	succeeded := uint64(receipt.Status) == types.ReceiptStatusSuccessful
	return Receipt{uint64(receipt.Block), receipt.BlockHash, succeeded, uint64(receipt.GasUsed), receipt.From}, err
}

// blockByHash names a block as EIP-1898 does.
type blockByHash struct {
	Hash common.Hash `json:"blockHash"`
}

func atBlock(hash common.Hash) any { return blockByHash{hash} }
