package monitor_test

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/chain/chaintest"
)

// ledger runs the real contracts in memory, on the test's clock, and remembers every branch that it has had.
type ledger struct {
	id       uint64
	clock    *time.Time
	history  []branch
	waiting  []action // for the next block
	pooled   *types.Transaction
	floorTip *big.Int // a bid below this stays out of blocks
	serial   uint64
}

type branch struct {
	published time.Time
	blocks    []*block
}

type block struct {
	chain.Header
	world   *state.StateDB
	logs    []types.Log
	actions []action
}

// action is a transaction, or a change that no transaction could make.
type action struct {
	hash common.Hash
	run  func(*runtime.Config)
}

func (l *ledger) blocks() []*block { return l.history[len(l.history)-1].blocks }
func (l *ledger) head() *block     { return l.blocks()[len(l.blocks())-1] }

func (l *ledger) freshHash() common.Hash {
	l.serial++
	return crypto.Keccak256Hash(fmt.Append(nil, l.id, l.serial))
}

func (l *ledger) do(run func(*runtime.Config)) {
	l.waiting = append(l.waiting, action{l.freshHash(), run})
}

// call may revert, as a delivery does once the bridge is paused.
func (l *ledger) call(from, to common.Address, input []byte) {
	l.do(func(evm *runtime.Config) {
		evm.Origin = from
		_, _, _ = runtime.Call(to, input, evm)
	})
}

func (l *ledger) evm(header chain.Header, world *state.StateDB) *runtime.Config {
	rules := *params.AllDevChainProtocolChanges
	rules.ChainID = new(big.Int).SetUint64(l.id)
	return &runtime.Config{ChainConfig: &rules, State: world, BlockNumber: new(big.Int).SetUint64(header.Number), Time: header.Time}
}

func (l *ledger) build(on []*block, timestamp uint64, actions []action) []*block {
	b := &block{Header: chain.Header{Number: uint64(len(on)), Hash: l.freshHash(), Time: timestamp, BaseFee: common.Big1}, actions: actions}
	if len(on) == 0 {
		b.world, _ = state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
	} else {
		b.Parent, b.world = on[len(on)-1].Hash, on[len(on)-1].world.Copy()
	}
	for _, a := range actions {
		scope := l.freshHash()
		b.world.SetTxContext(scope, 0, 0)
		a.run(l.evm(b.Header, b.world))
		for _, log := range b.world.GetLogs(scope, b.Number, b.Hash, b.Time) {
			log.TxHash = a.hash
			b.logs = append(b.logs, *log)
		}
	}
	// Starting afresh from the root keeps each copy small.
	root, _ := b.world.Commit(params.Rules{}, b.Number)
	b.world, _ = state.New(root, b.world.Database())
	return append(slices.Clip(on), b)
}

func (l *ledger) mine() {
	if tx := l.pooled; tx != nil && tx.GasTipCap().Cmp(l.floorTip) >= 0 {
		from, _ := types.Sender(types.LatestSignerForChainID(tx.ChainId()), tx)
		l.pooled = nil
		l.do(func(evm *runtime.Config) {
			evm.State.SetNonce(from, tx.Nonce()+1, 0)
			evm.Origin, evm.GasLimit = from, tx.Gas()-params.TxGas
			_, _, _ = runtime.Call(*tx.To(), tx.Data(), evm)
		})
	}
	var blocks []*block
	if len(l.history) > 0 {
		blocks = l.blocks()
	}
	l.history = append(l.history, branch{*l.clock, l.build(blocks, uint64(l.clock.Unix()), l.waiting)})
	l.waiting = nil
}

// reorg replaces the last blocks. Their transactions are either lost, or all moved into the first new one, last first.
func (l *ledger) reorg(depth int, keep bool) {
	old := l.blocks()
	blocks, orphans := old[:len(old)-depth], old[len(old)-depth:]
	var actions []action
	for _, orphan := range orphans {
		if keep {
			actions = append(actions, orphan.actions...)
		}
	}
	slices.Reverse(actions)
	for _, orphan := range orphans {
		blocks, actions = l.build(blocks, orphan.Time, actions), nil
	}
	l.history = append(l.history, branch{*l.clock, blocks})
}

// shorten replaces the last two blocks with one, stamped now.
func (l *ledger) shorten() {
	l.history = append(l.history, branch{*l.clock, l.build(l.blocks()[:len(l.blocks())-2], uint64(l.clock.Unix()), nil)})
}

// node is a view of a ledger, with what can be wrong with one.
type node struct {
	chain.Ledger // The monitor calls nothing that is not defined below.
	of           *ledger
	lag          time.Duration
	down         bool
	keepsStates  uint64 // if not zero, state older than this many blocks is gone
	losesLog     func(types.Log) bool
	seen         int
}

func (n *node) blocks() []*block {
	for n.seen+1 < len(n.of.history) && !n.of.history[n.seen+1].published.Add(n.lag).After(*n.of.clock) {
		n.seen++
	}
	return n.of.history[n.seen].blocks
}

func (n *node) Head(context.Context) (chain.Header, error) {
	if n.down {
		return chain.Header{}, errors.New("the node is down")
	}
	return n.blocks()[len(n.blocks())-1].Header, nil
}

func (n *node) HeaderByNumber(_ context.Context, number uint64) (chain.Header, error) {
	if blocks := n.blocks(); number < uint64(len(blocks)) {
		return blocks[number].Header, nil
	}
	return chain.Header{}, chain.ErrNotFound
}

func (n *node) evmAt(hash common.Hash) (*runtime.Config, error) {
	for age, b := range slices.Backward(n.blocks()) {
		if b.Hash == hash && (n.keepsStates == 0 || uint64(len(n.blocks())-age) <= n.keepsStates) {
			return n.of.evm(b.Header, b.world.Copy()), nil
		}
	}
	return nil, errors.New("missing trie node")
}

func (n *node) Call(_ context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	evm, err := n.evmAt(at)
	if err != nil {
		return nil, err
	}
	output, _, err := runtime.Call(*call.To, call.Data, evm)
	return output, err
}

func (n *node) Nonce(_ context.Context, account common.Address, at common.Hash) (uint64, error) {
	evm, err := n.evmAt(at)
	if err != nil {
		return 0, err
	}
	return evm.State.GetNonce(account), nil
}

func (n *node) Balance(_ context.Context, account common.Address, at common.Hash) (*big.Int, error) {
	evm, err := n.evmAt(at)
	if err != nil {
		return nil, err
	}
	return evm.State.GetBalance(account).ToBig(), nil
}

func (n *node) Logs(_ context.Context, query ethereum.FilterQuery) (logs []types.Log, _ error) {
	for _, b := range n.blocks()[query.FromBlock.Uint64() : query.ToBlock.Uint64()+1] {
		for _, log := range b.logs {
			if chaintest.Matches(query, log) && (n.losesLog == nil || !n.losesLog(log)) {
				logs = append(logs, log)
			}
		}
	}
	return logs, nil
}

// Send reaches the ledger at once, however far the node lags.
func (n *node) Send(_ context.Context, tx *types.Transaction) error {
	from, err := types.Sender(types.LatestSignerForChainID(tx.ChainId()), tx)
	switch world := n.of.head().world; {
	case err != nil:
		return err
	case tx.Nonce() != world.GetNonce(from):
		return errors.New("nonce too low")
	case tx.Cost().Cmp(world.GetBalance(from).ToBig()) > 0:
		return errors.New("insufficient funds")
	}
	n.of.pooled = tx
	return nil
}
