package coordinator

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// twoRoutes delivers one direction of the first route.
type twoRoutes struct {
	*realInbox
	first  *evmtest.Route
	people int
}

var wealthy = common.Address{0x77}

func (w *twoRoutes) payments(count int) (payments []protocol.Payment) {
	for range count {
		w.people++
		payments = append(payments, protocol.Payment{Recipient: crypto.CreateAddress(wealthy, uint64(w.people)), Amount: protocol.Unit})
	}
	return payments
}

func (w *twoRoutes) send(side protocol.Side, tx evmtest.Tx) {
	must.NoError(w.T, w.first.Nodes[side].Mine(tx))
	w.observe(w.T, w.first.Nodes[side])
	w.heights = w.heights[len(w.heights)-1:]
}

func fastDeposits(deposits, each, fillers int) func(*twoRoutes) {
	return func(w *twoRoutes) {
		for n := range deposits {
			next := must.Get(w.first.Status(protocol.Ashgrove)).Outbox[0].Count + 1
			deposit := evmtest.FastDeposit{
				From: wealthy, Ref: protocol.Series{byte(n >> 8), byte(n), 1}.Ref(0), Offer: protocol.Offer{FeeBps: 5, FillBy: 1 << 39}, Payments: w.payments(each),
			}
			if w.send(protocol.Ashgrove, deposit.Tx(w.first.Ashgrove.Bridge)); fillers > 0 {
				must.NoError(w.T, w.node.Mine(deposit.Fill(common.Address{0xf1, byte(n % fillers)}, w.first.Brindle.Bridge, next)))
			}
		}
	}
}

func onwardBurns(burns, each int, chains uint64) func(*twoRoutes) {
	return func(w *twoRoutes) {
		for n := range burns {
			refundTo := common.Address{0xee, byte(n >> 8), byte(n)}
			w.send(protocol.Brindle, evmtest.BurnOnward(wealthy, w.first.Brindle.Bridge, 3+uint64(n)%chains, refundTo, w.payments(each)...))
		}
	}
}

func onwardDeposits(w *twoRoutes) {
	var transfers []protocol.OnwardTransfer
	for i, payment := range w.payments(600) {
		transfers = append(transfers, protocol.OnwardTransfer{RefundTo: common.Address{0xee, byte(i)}, Recipient: payment.Recipient, Amount: payment.Amount})
	}
	call := bridge.Endpoint.PackDepositOnward(big.NewInt(2), protocol.PackOnward(transfers))
	w.send(protocol.Ashgrove, evmtest.Tx{From: wealthy, To: w.first.Ashgrove.Bridge, Data: call})
}

// The limits cut lots and parcels in the middle. No batch may need more than was planned, nor under two fifths of it.
func TestTheNewKindsOfEntryAreDeliveredWithinTheirPlannedGasAndBytes(t *testing.T) {
	refuseForwarder := func(w *twoRoutes) {
		end := w.first.Ashgrove
		must.NoError(w.T, w.node.Mine(evmtest.Tx{From: w.first.Admin.Address(), To: end.Token, Data: bindings.NewDollarToken().PackBlacklist(end.Forwarder)}))
	}
	amsterdam := func(w *twoRoutes) { w.node.Rules.AmsterdamTime = new(uint64(0)) }
	for name, c := range map[string]struct {
		direction protocol.Direction
		steps     []func(*twoRoutes)
	}{
		"large lots":                        {protocol.Deposits, []func(*twoRoutes){fastDeposits(2, 350, 0)}},
		"single lots":                       {protocol.Deposits, []func(*twoRoutes){fastDeposits(300, 1, 0)}},
		"single lots of a few fillers":      {protocol.Deposits, []func(*twoRoutes){fastDeposits(300, 1, 3)}},
		"single lots of as many fillers":    {protocol.Deposits, []func(*twoRoutes){fastDeposits(fillersFunded, 1, fillersFunded)}},
		"onward deposits":                   {protocol.Deposits, []func(*twoRoutes){onwardDeposits}},
		"onward burns":                      {protocol.Payouts, []func(*twoRoutes){onwardBurns(20, 100, 1)}},
		"a parcel for each":                 {protocol.Payouts, []func(*twoRoutes){onwardBurns(300, 1, 2)}},
		"a parcel for each under Amsterdam": {protocol.Payouts, []func(*twoRoutes){amsterdam, onwardBurns(300, 1, 2)}},
		"a Forwarder that is refused":       {protocol.Payouts, []func(*twoRoutes){refuseForwarder, onwardBurns(300, 1, 1)}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTwoRoutes(t, c.direction)
			for _, step := range c.steps {
				step(w)
			}
			batches := 0
			w.vet = func(tx *types.Transaction) {
				i := slices.IndexFunc(w.relayer.pending, func(p pendingTx) bool { return p.Hash == tx.Hash() })
				planned, limits := w.relayer.pending[i].batch, w.relayer.options.Limits
				needed := must.Get(w.node.EstimateGas(t.Context(), ethereum.CallMsg{From: w.relayer.sender.Address(), To: tx.To(), Data: tx.Data()}, w.node.Tip().Hash))
				t.Logf("%d entries: %d gas planned and %d needed, in %d bytes", planned.size(), planned.cost, needed, tx.Size())
				if batches++; needed > planned.cost || (planned.isFilled && needed < planned.cost*2/5) || tx.Gas() > limits.MaxTxGas || tx.Size() > limits.MaxTxBytes {
					t.Error("that is not as planned")
				}
			}
			for w.node.Pass(12); w.deliver(); w.node.Pass(12) {
			}
			sent := must.Get(w.first.Status(c.direction.Source())).Sent()
			if consumed := must.Get(w.first.Status(c.direction.Destination())).Consumed(); consumed != sent || batches < 2 {
				t.Errorf("%d batches have consumed %s of %s", batches, consumed, sent)
			}
		})
	}
}

const fillersFunded = 200

func newTwoRoutes(t *testing.T, direction protocol.Direction) *twoRoutes {
	clock, signers := bridgetest.Start, []keys.Key{evmtest.Key(0), evmtest.Key(1), evmtest.Key(2)}
	routes := must.Get(evmtest.NewRoutes(&clock, func(_ protocol.Side, s *bridge.Settings) {
		s.Signers, s.Coordinators, s.CheckpointSize = evmtest.Addresses(signers...), append(s.Coordinators, evmtest.Key(99).Address()), 64
	}, "brindle", "cedar"))
	first, holders := routes[0], []protocol.Payment{{Recipient: wealthy, Amount: 1_000 * protocol.Unit}}
	first.Signers = signers
	must.NoError(t, first.Fund(protocol.Brindle, wealthy, 100_000*protocol.Unit))
	must.NoError(t, first.Fund(protocol.Ashgrove, wealthy, 1_000_000*protocol.Unit))
	for n := range fillersFunded {
		holders = append(holders, protocol.Payment{Recipient: common.Address{0xf1, byte(n)}, Amount: 500 * protocol.Unit})
	}
	funding := bridge.Endpoint.PackDepositMany(0, bindings.Batch{Groups: []bindings.Group{{Payments: protocol.PackPayments(holders)}}})
	must.NoError(t, first.Nodes[protocol.Ashgrove].Mine(evmtest.Tx{From: wealthy, To: first.Ashgrove.Bridge, Data: funding}))
	must.NoError(t, first.Relay(protocol.Deposits))

	limits := [...]LedgerConfig{DefaultConfig().Ashgrove, DefaultConfig().Brindle.LedgerConfig}[direction.Destination()]
	limits.MaxTxGas, limits.MaxTxBytes = 6_000_000, 40_000
	source, destination := first.Nodes[direction.Source()], first.Nodes[direction.Destination()]
	return &twoRoutes{realInbox: newRealInbox(t, newFeeds(first.Leg(direction), 64), destination, source, destination, limits), first: first}
}
