package onward

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

const (
	blockTime              = 12
	toCedar, toDunlin      = 3, 4
	toNowhere, usualAmount = 99, 10 * protocol.Unit
)

var alice, bob, carol = common.Address{0xa1}, common.Address{0xb0}, common.Address{0xca}

// world is three routes on the real contracts. Onward transfers start on the first.
type world struct {
	*testing.T
	clock    time.Time
	routes   []*evmtest.Route
	home     *evmtest.Node
	carriers []*Carrier

	pool     map[common.Address]map[uint64]*types.Transaction
	receipts map[common.Hash]ethrpc.Receipt
	minTip   int64
	logsErr  error
	maxLogs  int // in a reply, unless it is zero
	// refuse can fail an estimate.
	refuse func(ethereum.CallMsg) error
	// succeeded and reverted count the carriers' transactions, and requests and queries their calls and log queries.
	succeeded, reverted, requests, queries int
}

func newWorld(t *testing.T, change func(protocol.Side, *bridge.Settings)) *world {
	t.Parallel()
	w := &world{T: t, clock: bridgetest.Start, pool: map[common.Address]map[uint64]*types.Transaction{}, receipts: map[common.Hash]ethrpc.Receipt{}}
	w.routes = must.Get(evmtest.NewRoutes(&w.clock, change, "brindle", "cedar", "dunlin"))
	w.home = w.routes[0].Nodes[protocol.Ashgrove]
	w.setCoin(0, 10*params.Ether)
	w.setCoin(1, 10*params.Ether)
	w.must(w.routes[0].Fund(protocol.Brindle, alice, 200_000*protocol.Unit))
	w.start(0)
	return w
}

func (w *world) must(err error) {
	w.Helper()
	must.NoError(w.T, err)
}

func (w *world) setCoin(carrier int, wei uint64) {
	holder := evmtest.Key("carrier", carrier).Address()
	w.must(w.home.Mine(evmtest.Tx{Effect: func(s *state.StateDB) { s.SetBalance(holder, uint256.NewInt(wei), 0) }}))
}

// start starts the nth carrier, or starts it again. All but the first are standbys.
func (w *world) start(n int, changes ...func(*Options)) {
	options := Options{
		Ledger: node{w.home, w}, ChainID: 1, Key: evmtest.Key("carrier", n), Limits: coordinator.DefaultConfig().Ashgrove,
		Destinations: []uint64{2, toCedar, toDunlin}, MaxVaultFee: big.NewInt(1_000 * params.GWei), Standby: n > 0, Patience: 2 * time.Second,
	}
	for _, route := range w.routes {
		options.Routes = append(options.Routes, Route{Home: route.Ashgrove, Log: slog.New(slog.DiscardHandler)})
	}
	for _, change := range changes {
		change(&options)
	}
	if n == len(w.carriers) {
		w.carriers = append(w.carriers, nil)
	}
	w.carriers[n] = NewCarrier(options)
}

func (w *world) burn(chainID uint64, refundTo common.Address, count int) {
	w.burnTo(chainID, refundTo, slices.Repeat([]protocol.Payment{{Recipient: bob, Amount: usualAmount}}, count)...)
}

func (w *world) burnTo(chainID uint64, refundTo common.Address, payments ...protocol.Payment) {
	first := w.routes[0]
	w.must(first.Nodes[protocol.Brindle].Mine(evmtest.BurnOnward(alice, first.Brindle.Bridge, chainID, refundTo, payments...)))
}

func (w *world) deliver() { w.must(w.routes[0].Relay(protocol.Payouts)) }

func (w *world) asAdmin(to common.Address, call []byte) {
	w.must(w.home.Mine(evmtest.Tx{From: w.routes[0].Admin.Address(), To: to, Data: call}))
}

func (w *world) timelocked(route int, to common.Address, call []byte) {
	w.asAdmin(w.routes[route].Ashgrove.Governance, bridge.Governance.PackSchedule(to, call))
	w.home.Pass(2)
	w.asAdmin(to, call)
}

// step lets each carrier do all that it has to do at once.
func (w *world) step() (err error) {
	for _, c := range w.carriers {
		for steps := 0; c != nil && (steps == 0 || c.hasMore); steps++ {
			if err = errors.Join(err, c.Step(w.Context(), w.clock)); steps > 1_000 {
				w.Fatalf("a carrier never rests: %v", err)
			}
		}
	}
	return err
}

// run makes so many blocks, with a step before each.
func (w *world) run(blocks int) {
	w.Helper()
	for range blocks {
		w.must(w.step())
		w.mine()
	}
}

// mine gives each pooled transaction a block of its own.
func (w *world) mine() {
	w.home.Wait(blockTime)
	w.home.MinePending(uint64(w.clock.Unix()))
	for _, from := range slices.SortedFunc(maps.Keys(w.pool), common.Address.Cmp) {
		for {
			tx := w.pool[from][w.home.Tip().State.GetNonce(from)]
			if tx == nil || tx.GasTipCap().Int64() < w.minTip {
				break
			}
			delete(w.pool[from], tx.Nonce())
			w.home.Submit(evmtest.Tx{From: from, To: *tx.To(), Data: tx.Data(), Gas: tx.Gas(), Value: tx.Value().Uint64()})
			w.home.MinePending(uint64(w.clock.Unix()))
			tip := w.home.Tip()
			if w.receipts[tx.Hash()] = (ethrpc.Receipt{Block: tip.Number, Succeeded: tip.Err == nil}); tip.Err == nil {
				w.succeeded++
			} else {
				w.reverted++
			}
		}
	}
}

func (w *world) passTheHour() {
	w.home.Wait(timeToForward)
	w.home.Pass(1)
}

func (w *world) dollars(holder common.Address) protocol.Amount {
	return must.Get(w.routes[0].Balance(protocol.Ashgrove, holder))
}

// expect takes how many transfers should have gone on to Cedar, and how many should be left in the Forwarder.
func (w *world) expect(forwarded, held int) {
	w.Helper()
	deposits, left := must.Get(w.routes[1].Status(protocol.Ashgrove)).Sent().Total(), w.dollars(w.routes[0].Ashgrove.Forwarder)/usualAmount
	if int(deposits) != forwarded || int(left) != held {
		w.Fatalf("%d transfers have gone on and %d are held, want %d and %d", deposits, left, forwarded, held)
	}
}

func (w *world) expectCalls(succeeded, reverted int) {
	w.Helper()
	if w.succeeded != succeeded || w.reverted != reverted {
		w.Errorf("%d calls succeeded and %d reverted, want %d and %d", w.succeeded, w.reverted, succeeded, reverted)
	}
}

// node adds a mempool to the home ledger's.
type node struct {
	ethrpc.Client
	w *world
}

func (node) SuggestTip(context.Context) (*big.Int, error) { return big.NewInt(params.GWei), nil }

func (n node) Receipt(_ context.Context, tx common.Hash) (ethrpc.Receipt, error) {
	return n.w.receipts[tx], nil
}

func (n node) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	n.w.requests++
	return n.Client.Call(ctx, call, at)
}

func (n node) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if n.w.queries++; n.w.logsErr != nil {
		return nil, n.w.logsErr
	}
	logs, err := n.Client.Logs(ctx, query)
	if n.w.maxLogs > 0 && len(logs) > n.w.maxLogs {
		return nil, errors.New("query returned too many results")
	}
	return logs, err
}

var errNoFunds = errors.New("insufficient funds for gas * price + value")

func (n node) EstimateGas(ctx context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error) {
	if call.Value.Cmp(n.w.home.Tip().State.GetBalance(call.From).ToBig()) > 0 {
		return 0, errNoFunds
	} else if n.w.refuse != nil && n.w.refuse(call) != nil {
		return 0, n.w.refuse(call)
	}
	return n.Client.EstimateGas(ctx, call, at)
}

func (n node) Send(_ context.Context, tx *types.Transaction) error {
	from := must.Get(types.Sender(types.LatestSignerForChainID(common.Big1), tx))
	if tx.Cost().Cmp(n.w.home.Tip().State.GetBalance(from).ToBig()) > 0 {
		return errNoFunds
	}
	if n.w.pool[from] == nil {
		n.w.pool[from] = map[uint64]*types.Transaction{}
	}
	if old := n.w.pool[from][tx.Nonce()]; old != nil && old.Hash() != tx.Hash() && old.GasTipCapCmp(tx) >= 0 {
		return errors.New("replacement transaction underpriced")
	}
	n.w.pool[from][tx.Nonce()] = tx
	return nil
}
