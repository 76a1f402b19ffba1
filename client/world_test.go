package client

import (
	"context"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// anyAge lets a client read a world, whose ledgers have a clock of their own.
const anyAge = 100 * 365 * 24 * time.Hour

var (
	firstDeposit = transfer.ID{Direction: protocol.Deposits, Number: 1}
	firstPayout  = transfer.ID{Direction: protocol.Payouts, Number: 1}
)

func endpointOf(end protocol.End, side protocol.Side, nodes *ethrpc.Quorum) *endpoint {
	return &endpoint{
		Bridge: bridge.Bridge{RPC: nodes, End: end}, name: side.Title(), side: side, maxHeadAge: anyAge, maxFeeGwei: DefaultMaxFeeGwei,
		nodes: nodes, watched: func() *ethrpc.Quorum { return nodes },
	}
}

// viewOf reads a contract at a block through the contract's own node.
func viewOf(contract bridge.Bridge, head ethrpc.Header) *view {
	return &view{endpoint: new(endpoint), Bridge: contract, head: head}
}

// clientOf reads a world through some nodes of each ledger.
func clientOf(w *audittest.World, ashgrove, brindle *ethrpc.Quorum) *Client {
	return &Client{
		deployment: w.Deployment,
		ashgrove:   endpointOf(w.End(protocol.Ashgrove).End, protocol.Ashgrove, ashgrove),
		brindle:    endpointOf(w.End(protocol.Brindle).End, protocol.Brindle, brindle),
	}
}

// inMemory reads a world as it changes. It cannot look up a transaction.
func inMemory(w *audittest.World) *Client {
	return clientOf(w, ethrpc.NewQuorum(w.Ashgrove), ethrpc.NewQuorum(w.Brindle))
}

// dialed reads Ashgrove through some URLs, and Brindle as it is now.
func dialed(t *testing.T, w *audittest.World, ashgrove ...string) *Client {
	dial := func(side protocol.Side, urls ...string) *ethrpc.Quorum {
		nodes := ethrpc.DialQuorum(w.End(side).ChainID, urls...)
		t.Cleanup(nodes.Close)
		return nodes
	}
	return clientOf(w, dial(protocol.Ashgrove, ashgrove...), dial(protocol.Brindle, served(t, w.Brindle)))
}

// cloneOf returns a node that has what another has now, and nothing that comes later.
func cloneOf(node *evmtest.Node) *evmtest.Node {
	return &evmtest.Node{Chain: node.Clone(new(time.Unix(1<<40, 0)))}
}

// served puts a copy of a node as it is now on HTTP.
func served(t *testing.T, node *evmtest.Node) string {
	clone := cloneOf(node)
	return clone.Serve(t, clone)
}

// tracerOf reads a world at its newest blocks.
func tracerOf(t *testing.T, w *audittest.World) *tracer {
	c := inMemory(w)
	return &tracer{client: c, views: must.Get(c.look(t.Context()))}
}

// statusOf describes a transfer of lane 0.
func statusOf(t *testing.T, w *audittest.World, direction protocol.Direction, number uint64) transfer.Transfer {
	t.Helper()
	got, err := tracerOf(t, w).byID(t.Context(), transfer.ID{Direction: direction, Number: number})
	must.NoError(t, err)
	return got
}

// statusOfTx is Status without a server, for a transaction that has logged something.
func statusOfTx(t *testing.T, w *audittest.World, direction protocol.Direction, tx common.Hash) ([]transfer.Transfer, error) {
	tr, found := tracerOf(t, w), &receipt{Status: 1}
	for _, block := range w.Source(direction).Blocks {
		for _, log := range block.Logs {
			if log.TxHash == tx {
				found.Block, found.Logs = hexutil.Uint64(block.Number), append(found.Logs, log)
			}
		}
	}
	must.NoError(t, found.decode(tr.views[direction.Source()]))
	return tr.byReceipt(t.Context(), direction, tx, found)
}

// paying returns the transaction of a batch that holds one deposit.
func paying(order Order) evmtest.Tx {
	data := vault.PackDepositMany(0, batchOf(order))
	return evmtest.Tx{From: sender, To: audittest.Deployment.Ashgrove.Bridge, Data: data}
}

// lastTx returns the transaction in a ledger's newest block.
func lastTx(node *evmtest.Node) common.Hash { return node.Tip().Logs[0].TxHash }

// farther gives its head after a nearer node has.
type farther struct{ ethrpc.Client }

func (f farther) Head(ctx context.Context) (ethrpc.Header, error) {
	time.Sleep(20 * time.Millisecond)
	return f.Client.Head(ctx)
}

var sender, admin = common.Address{1}, common.Address{2}

// ledger is a real contract behind a hosted provider whose round trip takes a second.
type ledger struct {
	*testing.T
	*evmtest.Node
	provider *bridgetest.Provider
	route    protocol.Leg
	settings bridge.Settings
}

func newLedger(t *testing.T, direction protocol.Direction) *ledger {
	l := &ledger{T: t, route: evmtest.Deployment(admin, 1, 2).Leg(direction)}
	l.settings = evmtest.Settings(direction.Source(), admin, []common.Address{{3}, {4}, {5}}, common.Address{6})
	l.Node = &evmtest.Node{Chain: evmtest.NewChain(l.route.Source.ChainID, new(time.Unix(1_800_000_000, 0)))}
	l.provider = bridgetest.Hosted(l.Node, time.Second, new(bridgetest.Meter))
	must.NoError(t, l.Deploy(l.route, admin, admin, l.settings))
	l.SetBalance(l.route.Source.Token, sender, 1<<50)
	return l
}

func (l *ledger) bridge() bridge.Bridge { return bridge.Bridge{RPC: l.provider, End: l.route.Source} }
