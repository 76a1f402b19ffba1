package ledger

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
)

// ethMethods replaces those of go-ethereum's methods that would use its own pool or its own syncing.
type ethMethods struct {
	node *Node
	geth *rpc.Client
}

// Syncing is only reached once the node has caught up.
func (ethMethods) Syncing() bool { return false }

func (m ethMethods) SendRawTransaction(ctx context.Context, raw hexutil.Bytes) (common.Hash, error) {
	tx := new(types.Transaction)
	if err := tx.UnmarshalBinary(raw); err != nil {
		return common.Hash{}, err
	}
	if verdict, found := submitted(ctx)[tx.Hash()]; found {
		return tx.Hash(), verdict
	}
	return tx.Hash(), m.node.submit(ctx, []*types.Transaction{tx})[0]
}

// SendRawTransactionSync waits for the receipt (EIP-7966).
func (m ethMethods) SendRawTransactionSync(ctx context.Context, raw hexutil.Bytes, timeoutMs *uint64) (receipt json.RawMessage, err error) {
	hash, err := m.SendRawTransaction(ctx, raw)
	if err != nil {
		return nil, err
	}
	timeout := 3 * m.node.cfg.Chain.BlockTime.Duration
	if timeoutMs != nil && *timeoutMs > 0 {
		timeout = time.Duration(*timeoutMs) * time.Millisecond
	}
	wait, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for replica := m.node.replica; ; {
		next := replica.Applied() + 1
		if replica.Included(hash) {
			return receipt, m.geth.CallContext(ctx, &receipt, "eth_getTransactionReceipt", hash)
		}
		if replica.AwaitApplied(wait, next) != nil {
			return nil, fmt.Errorf("transaction %s was accepted, but is not in a block after %s", hash, timeout)
		}
	}
}

func (m ethMethods) GetTransactionCount(ctx context.Context, address common.Address, block *json.RawMessage) (count hexutil.Uint64, err error) {
	var at rpc.BlockNumberOrHash
	if block != nil && json.Unmarshal(*block, &at) == nil {
		if number, ok := at.Number(); ok && number == rpc.PendingBlockNumber {
			nonce, err := m.node.replica.Pool.NextNonce(address)
			return hexutil.Uint64(nonce), err
		}
	}
	return count, m.geth.CallContext(ctx, &count, "eth_getTransactionCount", address, block)
}

// FillTransaction takes a missing nonce from the node's own pool.
func (m ethMethods) FillTransaction(ctx context.Context, args map[string]json.RawMessage) (filled json.RawMessage, err error) {
	var from common.Address
	if given := args["nonce"]; (given == nil || string(given) == "null") && json.Unmarshal(args["from"], &from) == nil {
		nonce, err := m.node.replica.Pool.NextNonce(from)
		if err != nil {
			return nil, err
		}
		args["nonce"] = fmt.Appendf(nil, "%q", hexutil.Uint64(nonce))
	}
	err = m.geth.CallContext(ctx, &filled, "eth_fillTransaction", args)
	return filled, err
}

func (m ethMethods) GetRawTransactionByHash(ctx context.Context, hash common.Hash) (raw hexutil.Bytes, err error) {
	if pooled := m.node.replica.Pool.Get(hash); pooled != nil {
		return pooled.MarshalBinary()
	}
	if m.node.replica.Included(hash) {
		err = m.geth.CallContext(ctx, &raw, "eth_getRawTransactionByHash", hash)
	}
	return raw, err
}

func (m ethMethods) GetTransactionByHash(ctx context.Context, hash common.Hash) (fields map[string]any, err error) {
	pooled := m.node.replica.Pool.Get(hash) // first, since it leaves the pool only after it is in the chain
	if err := m.geth.CallContext(ctx, &fields, "eth_getTransactionByHash", hash); err != nil || fields["blockHash"] != nil {
		return fields, err
	}
	if pooled == nil {
		return nil, nil // go-ethereum's own pool, which no block is built from, keeps what a reorg dropped.
	}
	encoded, err := pooled.MarshalJSON()
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(encoded, &fields); err != nil {
		return nil, err
	}
	fields["blockHash"], fields["blockNumber"], fields["transactionIndex"] = nil, nil, nil
	fields["gasPrice"] = (*hexutil.Big)(pooled.GasFeeCap())
	fields["from"], err = types.Sender(m.node.replica.Signer(), pooled)
	return fields, err
}

// poolMethods has the one method of go-ethereum's txpool API that the clients use.
type poolMethods struct{ node *Node }

// ContentFrom lists a sender's pooled transactions by nonce. It calls all of them pending.
func (m poolMethods) ContentFrom(sender common.Address) map[string]map[uint64]*types.Transaction {
	return map[string]map[uint64]*types.Transaction{"pending": m.node.replica.Pool.From(sender), "queued": {}}
}

// labMethods has what standard JSON-RPC has no way to say.
type labMethods struct{ node *Node }

// TransactionStatus is the answer of lab_transactionStatus.
type TransactionStatus struct {
	Status string `json:"status"` // included, pending, dropped or unknown
	Reason string `json:"reason,omitempty"`
}

func (m labMethods) TransactionStatus(hash common.Hash) TransactionStatus {
	replica := m.node.replica
	pooled := replica.Pool.Get(hash) != nil
	switch reason := replica.Pool.Exit(hash); {
	case replica.Included(hash):
		return TransactionStatus{Status: "included"}
	case pooled:
		return TransactionStatus{Status: "pending"}
	case reason != "":
		return TransactionStatus{Status: "dropped", Reason: reason}
	default:
		return TransactionStatus{Status: "unknown"}
	}
}

type web3Methods struct{}

func (web3Methods) ClientVersion() string { return "trestle-lab" }
