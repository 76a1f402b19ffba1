package gatewaysim

import (
	"cmp"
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

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
)

// node is one process's view of a ledger. It passes through every branch that was ever canonical, in order.
type node struct {
	*ledger
	process      *process
	seen         int // index in the ledger's history
	dropsOrphans bool

	lag    time.Duration
	isDown bool
	fails  float64 // the chance of each request
	// A bad sender loses transactions or its replies to them, or passes them on much later.
	isBadSender bool
}

type answer struct {
	output []byte
	err    error
}

// ask is one request. Its answer is half a round trip old.
func ask[T any](ctx context.Context, n *node, reply func(blocks []*block) (T, error)) (none T, _ error) {
	if err := n.process.travel(ctx, n.process.distance); err != nil {
		return none, err
	}
	if n.isDown || n.isGone || n.fails > 0 && n.w.chance(n.fails) {
		return none, errUnreachable
	}
	for n.seen+1 < len(n.history) && time.Since(n.history[n.seen+1].at) >= n.lag {
		n.seen++
	}
	got, err := reply(n.history[n.seen].blocks)
	if err := n.process.travel(ctx, n.process.distance); err != nil {
		return none, err
	}
	return got, err
}

// askAt is a request about one block.
func askAt[T any](ctx context.Context, n *node, hash common.Hash, reply func(*block) (T, error)) (T, error) {
	return ask(ctx, n, func(blocks []*block) (none T, _ error) {
		b := n.blocks[hash]
		if b == nil || b.since > n.seen || n.dropsOrphans && (b.Number >= uint64(len(blocks)) || blocks[b.Number] != b) {
			return none, ethrpc.ErrNotFound
		}
		return reply(b)
	})
}

func (*node) Parallel(ctx context.Context, tasks ...ethrpc.Task) error {
	return new(ethrpc.Node).Parallel(ctx, tasks...)
}

func (n *node) Head(ctx context.Context) (ethrpc.Header, error) {
	return ask(ctx, n, func(blocks []*block) (ethrpc.Header, error) {
		if head := tip(blocks); head.Number >= uint64(len(n.canonical())) || n.canonical()[head.Number] != head {
			n.w.reached("node on an orphaned branch")
		}
		return tip(blocks).Header, nil
	})
}

func (n *node) HeaderByHash(ctx context.Context, hash common.Hash) (ethrpc.Header, error) {
	return askAt(ctx, n, hash, func(b *block) (ethrpc.Header, error) { return b.Header, nil })
}

func (n *node) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	return ask(ctx, n, func(blocks []*block) (ethrpc.Header, error) {
		if number >= uint64(len(blocks)) {
			return ethrpc.Header{}, ethrpc.ErrNotFound
		}
		return blocks[number].Header, nil
	})
}

func (*node) HeaderByTag(context.Context, string) (ethrpc.Header, error) {
	return ethrpc.Header{}, refusal("this ledger has no tags")
}

// Logs cuts a range short at the head without a word, as some nodes do.
func (n *node) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	matching := func(blocks ...*block) (logs []types.Log, _ error) {
		for _, b := range blocks {
			for _, log := range b.Logs {
				if bridgetest.Matches(query, log) {
					logs = append(logs, log)
				}
			}
		}
		return logs, nil
	}
	if query.BlockHash != nil {
		return askAt(ctx, n, *query.BlockHash, func(b *block) ([]types.Log, error) { return matching(b) })
	}
	return ask(ctx, n, func(blocks []*block) ([]types.Log, error) {
		end := min(query.ToBlock.Uint64()+1, uint64(len(blocks)))
		return matching(blocks[min(query.FromBlock.Uint64(), end):end]...)
	})
}

func (n *node) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	return askAt(ctx, n, at, func(b *block) ([]byte, error) {
		question := fmt.Sprint(call.From, call.To, call.Gas, string(call.Data))
		known, isKnown := b.answers[question]
		if !isKnown {
			known.output, known.err = n.chain.Call(b.Header, b.State, call)
			b.answers[question] = known
		}
		return known.output, known.err
	})
}

func (n *node) EstimateGas(ctx context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error) {
	return askAt(ctx, n, at, func(b *block) (uint64, error) {
		receipt, err := n.chain.Apply(b.Header, b.State.Copy(), evmtest.Tx{From: call.From, To: *call.To, Data: call.Data})
		return receipt.PeakGas, cmp.Or(err, receipt.Err)
	})
}

func (n *node) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	return askAt(ctx, n, at, func(b *block) (uint64, error) { return b.State.GetNonce(account), nil })
}

func (n *node) Balance(ctx context.Context, account common.Address, at common.Hash) (*big.Int, error) {
	return askAt(ctx, n, at, func(b *block) (*big.Int, error) { return b.State.GetBalance(account).ToBig(), nil })
}

func (n *node) Code(ctx context.Context, account common.Address, at common.Hash) ([]byte, error) {
	return askAt(ctx, n, at, func(b *block) ([]byte, error) { return b.State.GetCode(account), nil })
}

func (n *node) SuggestTip(ctx context.Context) (*big.Int, error) {
	return ask(ctx, n, func([]*block) (*big.Int, error) { return big.NewInt(1), nil })
}

func (n *node) Tips(ctx context.Context, _ uint64) (ethrpc.Tips, error) {
	return ask(ctx, n, func([]*block) (ethrpc.Tips, error) { return ethrpc.EvenTips(big.NewInt(1)), nil })
}

func (n *node) Send(ctx context.Context, tx *types.Transaction) error {
	n.process.sentAt = time.Now()
	n.process.pass(beforeSend)
	_, err := ask(ctx, n, func([]*block) (bool, error) {
		defer n.process.pass(afterSend)
		switch {
		case !n.isBadSender || n.w.chance(0.3):
			return true, n.accept(tx)
		case n.w.chance(0.3):
			n.w.reached("transaction swallowed")
			return true, nil
		case n.w.chance(0.5):
			n.w.reached("transaction arrived late")
			time.AfterFunc(n.w.seconds(1, 40), func() { _ = n.accept(tx) })
			return true, nil
		}
		n.w.reached("reply to a send lost")
		_ = n.accept(tx)
		return false, errUnreachable
	})
	return err
}

func (n *node) PendingNonce(ctx context.Context, account common.Address) (uint64, error) {
	return ask(ctx, n, func(blocks []*block) (uint64, error) {
		nonce := tip(blocks).State.GetNonce(account)
		for n.pooled(account, nonce) >= 0 {
			nonce++
		}
		return nonce, nil
	})
}

func (n *node) Transaction(ctx context.Context, hash common.Hash) (*types.Transaction, error) {
	return ask(ctx, n, func(blocks []*block) (*types.Transaction, error) {
		if _, r := find(blocks, hash); r != nil {
			return n.asSigned(r.transaction), nil
		} else if tx := n.signed[hash]; slices.Contains(n.pool, tx) {
			return tx.signed, nil
		}
		return nil, ethrpc.ErrNotFound
	})
}

// asSigned gives a person's call the form of a transaction, whose sender is nobody's that the gateway knows.
func (l *ledger) asSigned(tx *transaction) *types.Transaction {
	return cmp.Or(tx.signed, types.NewTx(&types.DynamicFeeTx{ChainID: l.chain.Rules.ChainID, To: &tx.To, Data: tx.Data}))
}

func (n *node) Receipt(ctx context.Context, hash common.Hash) (ethrpc.Receipt, error) {
	return ask(ctx, n, func(blocks []*block) (ethrpc.Receipt, error) {
		b, r := find(blocks, hash)
		if r == nil {
			return ethrpc.Receipt{}, ethrpc.ErrNotFound
		}
		return ethrpc.Receipt{Block: b.Number, BlockHash: b.Hash, Succeeded: r.Err == nil, GasUsed: r.GasUsed}, nil
	})
}

// AskRaw answers only for a receipt with its logs.
func (n *node) AskRaw(ctx context.Context, into any, method string, args ...any) error {
	if method != "eth_getTransactionReceipt" {
		return fmt.Errorf("%s: %w", method, errors.ErrUnsupported)
	}
	reply, err := ask(ctx, n, func(blocks []*block) ([]byte, error) {
		b, r := find(blocks, args[0].(common.Hash))
		if r == nil {
			return nil, ethrpc.ErrNotFound
		}
		logs := slices.DeleteFunc(append([]types.Log{}, b.Logs...), func(log types.Log) bool { return log.TxHash != r.Hash })
		status := map[bool]string{true: "0x1", false: "0x0"}[r.Err == nil]
		return json.Marshal(map[string]any{"blockNumber": hexutil.Uint64(b.Number), "blockHash": b.Hash, "status": status, "logs": logs})
	})
	if err != nil {
		return err
	}
	return json.Unmarshal(reply, into)
}

func find(blocks []*block, tx common.Hash) (*block, *receipt) {
	for _, b := range slices.Backward(blocks) {
		for i := range b.receipts {
			if b.receipts[i].Hash == tx {
				return b, &b.receipts[i]
			}
		}
	}
	return nil, nil
}
