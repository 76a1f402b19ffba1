// Package enginetest has what the tests of the engine's packages share.
package enginetest

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

var (
	Creditor = common.Address{7}
	Payout   = protocol.Entry{Kind: protocol.Burn, Recipient: Creditor, Amount: protocol.Unit}
)

// ParkBurns makes the creditor's burns of so many dollars into debts.
func ParkBurns(w *audittest.World, dollars ...protocol.Amount) {
	w.Issue(reading.Token.PackBlacklist(Creditor))
	for _, amount := range dollars {
		w.Send(protocol.Payouts, Sender, Creditor, amount*Dollar)
	}
	w.Relay()
}

// PayCreditor makes one payment, which stops at a strike. It returns the transaction.
func PayCreditor(w *audittest.World) common.Hash {
	w.Issue(reading.Token.PackUnBlacklist(Creditor))
	defer w.Issue(reading.Token.PackBlacklist(Creditor))
	w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(Creditor)))
	return w.Ashgrove.Tip().Hash
}

const Dollar = protocol.Unit

// Alice has coin for gas in a live world.
var Alice = evmtest.Key("alice")

func TipsOf(ashgrove, brindle *evmtest.Node) transfer.AsOf {
	return reading.Views{{Head: ashgrove.Tip().Header}, {Head: brindle.Tip().Header}}.AsOf()
}

func EachLogHidden(node *evmtest.Node, check func(hidden string)) {
	for _, block := range node.Blocks {
		for _, hidden := range block.Logs {
			node.Hide = func(log types.Log) bool { return log.BlockNumber == hidden.BlockNumber && log.Index == hidden.Index }
			check(fmt.Sprintf("log %d of block %d", hidden.Index, hidden.BlockNumber))
		}
	}
	node.Hide = nil
}

// AnyAge lets a client read a world, whose ledgers have a clock of their own.
const AnyAge = 100 * 365 * 24 * time.Hour

var (
	FirstDeposit = transfer.ID{Direction: protocol.Deposits, Number: 1}
	FirstPayout  = transfer.ID{Direction: protocol.Payouts, Number: 1}
)

func LedgerOf(end protocol.End, side protocol.Side, nodes *ethrpc.Quorum) *reading.Ledger {
	return &reading.Ledger{
		Bridge: bridge.Bridge{RPC: nodes, End: end}, Title: side.Title(), Side: side, MaxHeadAge: AnyAge, MaxFeeGwei: reading.DefaultMaxFeeGwei,
		Nodes: nodes, Watched: func() *ethrpc.Quorum { return nodes },
	}
}

// CloneOf returns a node that has what another has now, and nothing that comes later.
func CloneOf(node *evmtest.Node) *evmtest.Node {
	return &evmtest.Node{Chain: node.Clone(new(time.Unix(1<<40, 0)))}
}

// Served puts a copy of a node as it is now on HTTP.
func Served(t *testing.T, node *evmtest.Node) string {
	clone := CloneOf(node)
	return clone.Serve(t, clone)
}

// Paying returns the transaction of a batch that holds one deposit.
func Paying(to common.Address, amount protocol.Amount, reference string) evmtest.Tx {
	group := bindings.Group{Texts: reading.Text(reference).Ref().Bytes(), Payments: protocol.AppendPayment(nil, to, amount)}
	data := bridge.Endpoint.PackDepositMany(0, bindings.Batch{Groups: []bindings.Group{group}})
	return evmtest.Tx{From: Sender, To: audittest.Deployment.Ashgrove.Bridge, Data: data}
}

// LastTx returns the transaction in a ledger's newest block.
func LastTx(node *evmtest.Node) common.Hash { return node.Tip().Logs[0].TxHash }

var Sender, Admin = common.Address{1}, common.Address{2}

// ReaderOf reads a world through some nodes of each ledger.
func ReaderOf(w *audittest.World, ashgrove, brindle *ethrpc.Quorum) *reading.Reader {
	route := protocol.OnlyRoute(w.Deployment)
	reader := &reading.Reader{Route: route, Network: protocol.Network{route}, Deployment: w.Deployment}
	for side, nodes := range []*ethrpc.Quorum{ashgrove, brindle} {
		reader.Ledgers[side] = LedgerOf(w.End(protocol.Side(side)).End, protocol.Side(side), nodes)
	}
	return reader
}
