package following

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// viewOf reads a contract at a block through the contract's own node.
func viewOf(contract bridge.Bridge, head ethrpc.Header) *reading.View {
	return &reading.View{Ledger: new(reading.Ledger), Bridge: contract, Head: head}
}

// clientOf reads a world through some nodes of each ledger.
func clientOf(w *audittest.World, ashgrove, brindle *ethrpc.Quorum) *Follower {
	return New(enginetest.ReaderOf(w, ashgrove, brindle))
}

// inMemory reads a world as it changes. It cannot look up a transaction.
func inMemory(w *audittest.World) *Follower {
	return clientOf(w, ethrpc.NewQuorum(w.Ashgrove), ethrpc.NewQuorum(w.Brindle))
}

// dialed reads Ashgrove through some URLs, and Brindle as it is now.
func dialed(t *testing.T, w *audittest.World, ashgrove ...string) *Follower {
	dial := func(side protocol.Side, urls ...string) *ethrpc.Quorum {
		nodes := ethrpc.DialQuorum(w.End(side).ChainID, urls...)
		t.Cleanup(nodes.Close)
		return nodes
	}
	return clientOf(w, dial(protocol.Ashgrove, ashgrove...), dial(protocol.Brindle, enginetest.Served(t, w.Brindle)))
}

// tracerOf reads a world at its newest blocks.
func tracerOf(t *testing.T, w *audittest.World) *tracer {
	c := inMemory(w)
	return &tracer{client: c, views: must.Get(c.Look(t.Context()))}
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

// ledger is a real contract behind a hosted provider whose round trip takes a second.
type ledger struct {
	*testing.T
	*evmtest.Node
	provider *bridgetest.Provider
	route    protocol.Leg
	settings bridge.Settings
}

func newLedger(t *testing.T, direction protocol.Direction) *ledger {
	l := &ledger{T: t, route: evmtest.Deployment(enginetest.Admin, 1, 2).Leg(direction)}
	l.settings = evmtest.Settings(direction.Source(), enginetest.Admin, []common.Address{{3}, {4}, {5}}, common.Address{6})
	l.Node = &evmtest.Node{Chain: evmtest.NewChain(l.route.Source.ChainID, new(time.Unix(1_800_000_000, 0)))}
	l.provider = bridgetest.Hosted(l.Node, time.Second, new(bridgetest.Meter))
	must.NoError(t, l.Deploy(l.route, enginetest.Admin, enginetest.Admin, l.settings))
	l.SetBalance(l.route.Source.Token, enginetest.Sender, 1<<50)
	return l
}

func (l *ledger) bridge() bridge.Bridge { return bridge.Bridge{RPC: l.provider, End: l.route.Source} }
