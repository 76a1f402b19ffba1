package sending

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// sponsor has coin for gas in a live world, as Alice has.
var sponsor = evmtest.Key("sponsor")

// live is a world that a client can send to. Each ledger makes a block a second, on the clock of a synctest bubble.
// It makes them when it is asked for its head, so between calls the test can use the World directly.
type live struct {
	*audittest.World
	*Client
	t     *testing.T
	ctx   context.Context
	nodes [2]*miner
}

func goLive(t *testing.T, world *audittest.World, test func(*live)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := &live{World: world, t: t}
		var stop context.CancelFunc
		w.ctx, stop = context.WithTimeout(t.Context(), 2*time.Minute)
		defer stop()
		for _, side := range protocol.Sides {
			w.nodes[side] = newMiner(t, world.Source(side.Outbound()))
		}
		w.Client = w.newClient()
		test(w)
	})
}

// newClient returns a client with the world's newest file, which remembers nothing.
func (w *live) newClient() *Client {
	return clientOf(w.World, ethrpc.NewQuorum(w.nodes[protocol.Ashgrove]), ethrpc.NewQuorum(w.nodes[protocol.Brindle]))
}

func (w *live) send(order Order) (Sent, error) { return w.Client.Send(w.ctx, enginetest.Alice, order) }

func (w *live) sign(key reading.Key, order Order) Authorization {
	return must.Get(w.Authorize(w.ctx, key, order, time.Hour))
}

// ways are all the ways in which Alice can pay one order.
func (w *live) ways() map[string]func(Order) (Sent, error) {
	signed := func(submit func(Authorization) (Sent, error)) func(Order) (Sent, error) {
		return func(order Order) (Sent, error) {
			a, err := w.Authorize(w.ctx, enginetest.Alice, order, time.Hour)
			if err != nil {
				return Sent{}, err
			}
			return submit(a)
		}
	}
	return map[string]func(Order) (Sent, error){
		"single":    w.send,
		"batch":     func(order Order) (Sent, error) { return w.SendBatch(w.ctx, enginetest.Alice, []Order{order}) },
		"sponsored": signed(func(a Authorization) (Sent, error) { return w.Submit(w.ctx, sponsor, a) }),
		"sponsored batch": signed(func(a Authorization) (Sent, error) {
			result := w.SubmitBatch(w.ctx, sponsor, []Authorization{a})[0]
			return result.Sent, result.Err
		}),
	}
}

// expectQueued checks the sum of all that a direction's outbox has taken.
func (w *live) expectQueued(direction protocol.Direction, want protocol.Amount) {
	w.t.Helper()
	var got protocol.Amount
	for _, lane := range w.World.Status(direction.Source()).Outbox {
		got += protocol.Amount(lane.Value.Uint64())
	}
	if got != want {
		w.t.Errorf("%s has been sent in %s, and not %s", got, direction, want)
	}
}

// expectRefusedAs returns the uses that a refusal names.
func (w *live) expectRefusedAs(err, kind error) []reading.Use {
	w.t.Helper()
	used, isUsed := errors.AsType[*reading.UsedError](err)
	if !isUsed || !errors.Is(err, reading.ErrRefused) || !errors.Is(err, kind) {
		w.t.Fatalf("want a refusal because %v, got %v", kind, err)
	}
	return used.Uses
}

type poolKey struct {
	from  common.Address
	nonce uint64
}

// miner is a node with a mempool, which counts its requests.
type miner struct {
	*evmtest.Node
	mu       sync.Mutex
	pool     map[poolKey]*types.Transaction
	mined    []*types.Transaction
	minedAt  time.Time
	requests int
	lastGas  uint64 // that the last transaction used
	lastPeak uint64 // likewise, before refunds
	onSend   func()
	// perByte is the gas that a transaction pays for each byte before it runs, as on Arbitrum. Estimates show all but hidden of it.
	perByte, hidden uint64
}

func newMiner(t *testing.T, node *evmtest.Node) *miner {
	m := &miner{Node: node, pool: map[poolKey]*types.Transaction{}, minedAt: time.Now()}
	must.NoError(t, m.Mine(evmtest.Tx{Effect: func(s *state.StateDB) {
		for _, key := range []reading.Key{enginetest.Alice, sponsor} {
			s.AddBalance(key.Address(), uint256.NewInt(10*params.Ether), 0)
		}
	}}))
	return m
}

func (m *miner) serve() (done func()) {
	m.mu.Lock()
	m.requests++
	return m.mu.Unlock
}

func (m *miner) mine() {
	var txs []evmtest.Tx
	for _, from := range []common.Address{enginetest.Alice.Address(), sponsor.Address()} {
		for key := (poolKey{from, m.Tip().State.GetNonce(from)}); m.pool[key] != nil; key.nonce++ {
			tx := m.pool[key]
			m.mined = append(m.mined, tx)
			gas := tx.Gas() - min(m.perByte*uint64(len(tx.Data())), tx.Gas()-100_000)
			txs = append(txs, evmtest.Tx{From: from, To: *tx.To(), Data: tx.Data(), Value: tx.Value().Uint64(), Gas: gas, Hash: tx.Hash()})
			delete(m.pool, key)
		}
	}
	if m.MinePending(m.Tip().Time + 1); len(txs) > 0 {
		m.Rebuild(txs)
		m.lastGas, m.lastPeak = m.Tip().GasUsed, m.Tip().PeakGas
	}
}

func (m *miner) Send(_ context.Context, tx *types.Transaction) error {
	defer m.serve()()
	if tx.Gas() > params.MaxTxGas && !m.Tip().IsAmsterdam || tx.Size() > 128<<10 {
		return errors.New("transaction gas limit too high")
	}
	if m.pool[poolKey{must.Get(types.Sender(types.LatestSigner(m.Rules), tx)), tx.Nonce()}] = tx; m.onSend != nil {
		m.onSend()
	}
	return nil
}

func (m *miner) PendingNonce(_ context.Context, account common.Address) (uint64, error) {
	defer m.serve()()
	key := poolKey{account, m.Tip().State.GetNonce(account)}
	for m.pool[key] != nil {
		key.nonce++
	}
	return key.nonce, nil
}

func (m *miner) SuggestTip(context.Context) (*big.Int, error) {
	defer m.serve()()
	return big.NewInt(1), nil
}

func (m *miner) Head(ctx context.Context) (ethrpc.Header, error) {
	defer m.serve()()
	for ; time.Since(m.minedAt) >= time.Second; m.minedAt = m.minedAt.Add(time.Second) {
		m.mine()
	}
	return m.Node.Head(ctx)
}

func (m *miner) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	defer m.serve()()
	return m.Node.HeaderByNumber(ctx, number)
}

func (m *miner) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	defer m.serve()()
	return m.Node.Call(ctx, call, at)
}

func (m *miner) EstimateGas(ctx context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error) {
	defer m.serve()()
	gas, err := m.Node.EstimateGas(ctx, call, at)
	return gas + (m.perByte-m.hidden)*uint64(len(call.Data)), err
}

func (m *miner) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	defer m.serve()()
	return m.Node.Nonce(ctx, account, at)
}

func (m *miner) Balance(ctx context.Context, account common.Address, at common.Hash) (*big.Int, error) {
	defer m.serve()()
	return m.Node.Balance(ctx, account, at)
}

func (m *miner) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	defer m.serve()()
	return m.Node.Logs(ctx, query)
}

func (m *miner) Receipt(ctx context.Context, tx common.Hash) (ethrpc.Receipt, error) {
	defer m.serve()()
	receipt, err := m.Node.Receipt(ctx, tx)
	if err != nil && m.hidden > 0 && slices.ContainsFunc(m.mined, func(mined *types.Transaction) bool { return mined.Hash() == tx }) {
		return ethrpc.Receipt{Block: m.Tip().Number, BlockHash: m.Tip().Hash}, nil // It ran out of gas, and the node knows only those with logs.
	}
	return receipt, err
}
