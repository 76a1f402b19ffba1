package evmtest

import (
	"cmp"
	"context"
	"errors"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
)

// ErrLost, returned by Node.Refuse, makes the node acknowledge a transaction and then lose it.
var ErrLost = errors.New("the node accepts the transaction and loses it")

// Node serves a Chain. It has no fault until one of its fields sets one.
type Node struct {
	ethrpc.Client // It is nil, so the methods that are not defined below panic.
	*Chain

	Lag         time.Duration
	Down        bool                                       // Head fails
	KeepsStates uint64                                     // if not zero, older state has been pruned
	TagLag      uint64                                     // how many blocks the node's tags are behind the chain's
	Hide        func(types.Log) bool                       // leaves logs out
	Alter       func(*types.Log)                           // changes a copy of each log that is returned
	Unreadable  func(block uint64, event common.Hash) bool // fails any query for those logs
	Refuse      func(*types.Transaction) error
	Estimate    func(uint64, error) (uint64, error) // changes the answer of EstimateGas

	mu   sync.Mutex
	seen int // index in the chain's History
}

// SetLag differs from setting Lag in that the node may go back to older blocks, as one restored from a snapshot does.
func (n *Node) SetLag(lag time.Duration) { n.seen, n.Lag = 0, lag }

func (n *Node) view() []Block {
	n.mu.Lock()
	defer n.mu.Unlock()
	publishing.RLock()
	defer publishing.RUnlock()
	for ; n.seen+1 < len(n.History); n.seen++ {
		if n.History[n.seen+1].Published.Add(n.Lag).After(n.time()) {
			return n.History[n.seen].Blocks
		}
	}
	return n.Blocks
}

// stateAt returns a block with its own copy of the state.
func (n *Node) stateAt(hash common.Hash) (Block, error) {
	blocks := n.view()
	for i, b := range slices.Backward(blocks) {
		if b.Hash == hash && (n.KeepsStates == 0 || uint64(len(blocks)-i) <= n.KeepsStates) {
			b.State = b.State.Copy()
			return b, nil
		}
	}
	return Block{}, errors.New("missing trie node")
}

// Parallel implements ethrpc.Client, by running the tasks in turn. A bridgetest.Provider counts the round trips.
func (*Node) Parallel(ctx context.Context, tasks ...ethrpc.Task) error {
	return bridgetest.InTurn(ctx, tasks...)
}

// HeaderByHash implements ethrpc.Client.
func (n *Node) HeaderByHash(_ context.Context, hash common.Hash) (ethrpc.Header, error) {
	for _, b := range slices.Backward(n.view()) {
		if b.Hash == hash {
			return b.Header, nil
		}
	}
	if number, found := n.past.numberOf(hash); found {
		return n.past.header(number), nil
	}
	return ethrpc.Header{}, ethrpc.ErrNotFound
}

// Head implements ethrpc.Client.
func (n *Node) Head(context.Context) (ethrpc.Header, error) {
	if n.Down {
		return ethrpc.Header{}, errors.New("the node is down")
	}
	blocks := n.view()
	return blocks[len(blocks)-1].Header, nil
}

// HeaderByNumber implements ethrpc.Client.
func (n *Node) HeaderByNumber(_ context.Context, number uint64) (ethrpc.Header, error) {
	blocks := n.view()
	if first := blocks[0].Number; number < first {
		return n.past.header(number), nil
	} else if number-first < uint64(len(blocks)) {
		return blocks[number-first].Header, nil
	}
	return ethrpc.Header{}, ethrpc.ErrNotFound
}

// HeaderByTag implements ethrpc.Client.
func (n *Node) HeaderByTag(ctx context.Context, _ string) (ethrpc.Header, error) {
	blocks := n.view()
	return n.HeaderByNumber(ctx, min(n.Finalized-min(n.Finalized, n.TagLag), blocks[len(blocks)-1].Number))
}

// Call implements ethrpc.Client.
func (n *Node) Call(_ context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	b, err := n.stateAt(at)
	if err != nil {
		return nil, err
	}
	evm := n.EVM
	evm.branch = n.view()
	return evm.Call(b.Header, b.State, call)
}

// EstimateGas implements ethrpc.Client.
func (n *Node) EstimateGas(_ context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error) {
	b, err := n.stateAt(at)
	if err != nil {
		return 0, err
	}
	tx := message(call.From, call.To, call.Data)
	tx.Value = valueOf(call).Uint64()
	receipt, err := n.Apply(b.Header, b.State, tx)
	gas, err := receipt.PeakGas+n.ExtraGas, cmp.Or(err, receipt.Err)
	if n.Estimate != nil {
		return n.Estimate(gas, err)
	}
	return gas, err
}

// Nonce implements ethrpc.Client.
func (n *Node) Nonce(_ context.Context, account common.Address, at common.Hash) (uint64, error) {
	b, err := n.stateAt(at)
	if err != nil {
		return 0, err
	}
	return b.State.GetNonce(account), nil
}

// Balance implements ethrpc.Client.
func (n *Node) Balance(_ context.Context, account common.Address, at common.Hash) (*big.Int, error) {
	b, err := n.stateAt(at)
	if err != nil {
		return nil, err
	}
	return b.State.GetBalance(account).ToBig(), nil
}

// Code implements ethrpc.Client.
func (n *Node) Code(_ context.Context, account common.Address, at common.Hash) ([]byte, error) {
	b, err := n.stateAt(at)
	if err != nil {
		return nil, err
	}
	return b.State.GetCode(account), nil
}

// Logs implements ethrpc.Client.
func (n *Node) Logs(_ context.Context, query ethereum.FilterQuery) (logs []types.Log, _ error) {
	blocks := n.view()
	if query.BlockHash == nil {
		first, from, to := blocks[0].Number, query.FromBlock.Uint64(), query.ToBlock.Uint64()
		if from < first {
			logs = n.past.logs(query, from, to)
		}
		end := min(max(to+1, first)-first, uint64(len(blocks))) // Like some nodes, it cuts a range short without a word.
		blocks = blocks[min(max(from, first)-first, end):end]
	} else if number, found := n.past.numberOf(*query.BlockHash); found {
		return n.past.logs(query, number, number), nil
	} else if i := slices.IndexFunc(blocks, func(b Block) bool { return b.Hash == *query.BlockHash }); i >= 0 {
		blocks = blocks[i : i+1]
	} else {
		return nil, ethrpc.ErrNotFound
	}
	for _, b := range blocks {
		if n.Unreadable != nil && len(query.Topics) > 0 && n.Unreadable(b.Number, query.Topics[0][0]) {
			return nil, errors.New("websocket: read limit exceeded")
		}
		for _, log := range b.Logs {
			if bridgetest.Matches(query, log) && (n.Hide == nil || !n.Hide(log)) {
				if n.Alter != nil {
					log.Data = slices.Clone(log.Data)
					n.Alter(&log)
				}
				logs = append(logs, log)
			}
		}
	}
	return logs, nil
}

// sending guards every mempool, because a quorum sends through several nodes at once.
var sending sync.Mutex

// Send implements ethrpc.Client. The transaction reaches the chain at once, however far the node lags.
func (n *Node) Send(_ context.Context, tx *types.Transaction) error {
	sending.Lock()
	defer sending.Unlock()
	from, err := types.Sender(types.LatestSigner(n.Rules), tx)
	switch world := n.Tip().State.Copy(); {
	case err != nil:
		return err
	case tx.Nonce() != world.GetNonce(from):
		return errors.New("nonce too low")
	case tx.Cost().Cmp(world.GetBalance(from).ToBig()) > 0:
		return errors.New("insufficient funds")
	}
	if n.Refuse != nil {
		err = n.Refuse(tx)
	}
	if err == nil {
		n.Mempool = tx
	} else if !errors.Is(err, ErrLost) {
		return err
	}
	return nil
}
