package audittest

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// The chain IDs of the route that AddRoute adds, and of a ledger that has none.
const SecondChain, NoChain = 3, 4

// Sender, Filler and Stranger are the users that a world needs for UseEverything.
var Sender, Filler, Stranger = evmtest.Key("sender").Address(), common.Address{0xf1}, common.Address{0x57}

// Everyone lists them.
var Everyone = []common.Address{Sender, Filler, Stranger}

// WithEachToken makes worlds in which Everyone has tokens on both ledgers.
var WithEachToken = map[string]func(testing.TB) *World{
	"its own token": func(t testing.TB) *World { return New(t, Everyone...) },
	"an issuer's token": func(t testing.TB) *World {
		w := NewFiat(t, Everyone...).World
		for _, user := range Everyone {
			w.Send(protocol.Deposits, user, user, 1_000*protocol.Unit)
			w.Do(protocol.Brindle, evmtest.Tx{From: user, To: w.Deployment.Brindle.Token, Data: Dollar.PackApprove(w.Deployment.Brindle.Custodian, big.NewInt(1<<62))})
		}
		w.Relay()
		return w
	},
}

// Offer has a fee of 1%, and no end.
var Offer = protocol.Offer{FeeBps: 100, FillBy: 1 << 39}

// Do mines a transaction on one ledger.
func (w *World) Do(side protocol.Side, tx evmtest.Tx) {
	w.t.Helper()
	w.Must(w.Source(side.Outbound()).Mine(tx))
}

// AddRoute deploys a second route's contracts on Ashgrove, and tells the Forwarder.
func (w *World) AddRoute() {
	w.t.Helper()
	deployer := common.Address{0x2d}
	second := evmtest.Deployment(deployer, 1, SecondChain)
	second.Ashgrove.Token = w.Deployment.Ashgrove.Token
	w.Must(w.Ashgrove.Deploy(second.Leg(protocol.Deposits), deployer, Admin, Settings(protocol.Ashgrove, [3]uint32{1, 1, 1})))
	w.connect(second)
}

// SendFast makes a fast deposit of some payments in lane 0. Its references are a series of its own.
func (w *World) SendFast(from common.Address, series byte, payments ...protocol.Payment) evmtest.FastDeposit {
	w.t.Helper()
	deposit := evmtest.FastDeposit{From: from, Ref: protocol.Series{series}.Ref(0), Offer: Offer, Payments: payments}
	w.Do(protocol.Ashgrove, deposit.Tx(w.InService(protocol.Ashgrove)))
	return deposit
}

// Fill pays a fast deposit, whether it was made or not.
func (w *World) Fill(filler common.Address, deposit evmtest.FastDeposit) {
	w.t.Helper()
	w.Do(protocol.Brindle, deposit.Fill(filler, w.InService(protocol.Brindle), 1<<40))
}

// FakeFill records a fill of a deposit's first payment that nobody made, as a broken Minter could.
func (w *World) FakeFill(filler common.Address, deposit evmtest.FastDeposit) {
	w.t.Helper()
	record := bridge.Fills.PackRecord(deposit.Lots(1)[0].ID(), filler, common.Big1)
	w.Do(protocol.Brindle, evmtest.Tx{From: w.InService(protocol.Brindle), To: w.Deployment.Brindle.Fills, Data: record})
}

// SendOnward makes an onward burn, whose refund address is its sender.
func (w *World) SendOnward(from common.Address, chainID uint64, payments ...protocol.Payment) {
	w.t.Helper()
	w.Do(protocol.Brindle, evmtest.BurnOnward(from, w.InService(protocol.Brindle), chainID, from, payments...))
}

// RelayParcels is Relay, and returns what the Forwarder was given.
func (w *World) RelayParcels() []protocol.Parcel {
	w.t.Helper()
	w.Relay()
	return evmtest.Parcels(w.Ashgrove.Tip())
}

// CallForwarder makes a call that anyone may.
func (w *World) CallForwarder(data []byte) {
	w.t.Helper()
	w.Do(protocol.Ashgrove, evmtest.Tx{From: Stranger, To: w.Deployment.Ashgrove.Forwarder, Data: data})
}

// MoveDollars transfers anyone's dollars, as a broken token could.
func (w *World) MoveDollars(from, to common.Address, amount protocol.Amount) {
	w.t.Helper()
	w.Do(protocol.Ashgrove, evmtest.Tx{From: from, To: w.Deployment.Ashgrove.Token, Data: Dollar.PackTransfer(to, big.NewInt(int64(amount)))})
}

// UseEverything makes honest transfers of every kind with every outcome, and does what a stranger can at will. It calls
// look after each step. It leaves 7 dollars waiting in the Forwarder, 2 owed, and nothing in flight.
func (w *World) UseEverything(look func()) {
	w.t.Helper()
	w.AddRoute()
	for _, use := range []func(step func()){w.useFills, w.useOrders, w.useOnward} {
		use(func() {
			w.Ashgrove.Pass(1)
			w.Brindle.Pass(1)
			look()
		})
	}
}

func dollars(to common.Address, amount protocol.Amount) protocol.Payment {
	return protocol.Payment{Recipient: to, Amount: amount * protocol.Unit}
}

func (w *World) refuse(account common.Address, isRefused bool) {
	w.Must(w.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(account, isRefused)))
}

func (w *World) useFills(step func()) {
	var many []protocol.Payment
	for i := range 300 { // One lot lies in two chunks.
		many = append(many, dollars(common.Address{1, byte(i)}, 1))
	}
	early := evmtest.FastDeposit{From: Stranger, Ref: protocol.Series{9}.Ref(0), Offer: Offer, Payments: many[:2]}
	w.Fill(Stranger, early)
	w.Fill(Stranger, evmtest.FastDeposit{From: Sender, Ref: common.Hash{0xba}, Offer: Offer, Payments: many[:1]})
	w.Fill(Filler, w.SendFast(Sender, 1, many...))
	w.SendFast(Sender, 2, many[0])
	step()
	w.Must(w.Deliver(protocol.Deposits, w.Waiting(protocol.Deposits)[:100]...))
	step()
	w.Relay()
	step()

	w.Brindle.Pass(5_000) // The stranger's fill is now older than any reader first looks.
	w.Do(protocol.Ashgrove, early.Tx(w.InService(protocol.Ashgrove)))
	w.Fill(Filler, w.SendFast(Sender, 3, many[0]))
	w.refuse(Filler, true)
	step()
	w.Relay()
	w.refuse(Filler, false)
	step()
}

func (w *World) useOrders(step func()) {
	owner, to, chain, until := evmtest.Key("sender"), common.Address{0x70}, big.NewInt(1), big.NewInt(1<<39)
	sign := func(side protocol.Side, ask []byte) []byte {
		node := w.Source(side.Outbound())
		digest, err := bridge.View(w.t.Context(), node, w.InService(side), node.Tip().Hash, ask, bridge.Minter.UnpackBurnOrderDigest)
		w.Must(err)
		return evmtest.Sign(digest, owner)
	}
	submit := func(side protocol.Side, data []byte) {
		before := w.Status(side).Outbox[0].Count
		if w.Do(side, evmtest.Tx{From: Stranger, To: w.InService(side), Data: data}); w.Status(side).Outbox[0].Count == before {
			w.t.Fatalf("the %s passed over %.4x", side.Contract(), data)
		}
	}
	const amount, fee = 2 * protocol.Unit, 7
	ref := protocol.Window.Ref(1)
	signature := sign(protocol.Brindle, bridge.Minter.PackBurnOrderDigest(
		bindings.IBurnOrdersBurnOrder{ChainId: chain, Recipient: to, Amount: big.NewInt(int64(amount)), Fee: big.NewInt(fee), FeeRecipient: Stranger, Ref: ref},
		bindings.Authorization{ValidBefore: until}))
	signature[32] |= (signature[64] - 27) << 7
	order := slices.Concat(protocol.AppendUint40(nil, uint64(amount)), []byte{6: 1}, protocol.AppendUint40(protocol.AppendUint40(nil, until.Uint64()), fee), signature[:64])
	submit(protocol.Brindle, bridge.Minter.PackBurnPacked(chain, Stranger, common.Address{}, to[:], order, bindings.Link{}))

	signature = sign(protocol.Ashgrove, bridge.Endpoint.PackDepositOrderDigest(
		bindings.IDepositOrdersDepositOrder{
			Recipient: to, Amount: big.NewInt(int64(amount)), Ref: ref, Fee: big.NewInt(fee), FeeRecipient: Stranger, Offer: bridge.PackOffer(protocol.Offer{}),
		}, bindings.Authorization{Owner: Sender, ValidBefore: until}))
	order = protocol.AppendUint40(append(protocol.AppendUint40(protocol.AppendPayment(nil, to, amount), fee), Sender[:]...), until.Uint64())
	order = slices.Concat(order, make([]byte, 4+2+5), ref[:], []byte{0, byte(len(signature)), 0, 0}, signature)
	submit(protocol.Ashgrove, bridge.Endpoint.PackDepositPacked(Stranger, big.NewInt(470_000), order, bindings.Link{}))

	row := bindings.Batch{Groups: []bindings.Group{{Texts: common.Hash{0x40}.Bytes(), Payments: protocol.AppendPayment(nil, to, amount)}}}
	submit(protocol.Ashgrove, bridge.Endpoint.PackDepositRows(bridge.PackOffer(Offer), row))
	submit(protocol.Brindle, bridge.Minter.PackBurnRows(chain, row))
	step()
	w.Relay()
	step()
}

func (w *World) useOnward(step func()) {
	home, to, refused := w.Deployment.Ashgrove, common.Address{0x70}, common.Address{0x7e}
	w.refuse(refused, true)
	var own []protocol.OnwardTransfer
	for _, refundTo := range []common.Address{Sender, home.Forwarder, home.Custodian} {
		own = append(own, protocol.OnwardTransfer{RefundTo: refundTo, Recipient: refused, Amount: protocol.Unit}, protocol.OnwardTransfer{RefundTo: refundTo, Recipient: to, Amount: protocol.Unit})
	}
	w.Do(protocol.Ashgrove, evmtest.Tx{From: Stranger, To: home.Bridge, Data: bridge.Endpoint.PackDepositOnward(big.NewInt(2), protocol.PackOnward(own))})
	w.MoveDollars(Stranger, home.Forwarder, 1)
	w.SendOnward(Sender, SecondChain, dollars(to, 3), dollars(to, 4))
	w.SendOnward(Sender, NoChain, dollars(to, 5), dollars(to, 7))
	step()
	parcels := w.RelayParcels()
	step()
	w.CallForwarder(bridge.PackForward(SecondChain, parcels))
	step()
	w.Ashgrove.Wait(3_601)
	w.CallForwarder(bridge.PackGiveBack(parcels[1], common.Big1))
	step()

	w.Issue(Dollar.PackBlacklist(home.Forwarder))
	w.Issue(Dollar.PackBlacklist(Filler))
	w.SendOnward(Sender, SecondChain, dollars(to, 1))
	w.SendOnward(Filler, SecondChain, dollars(to, 2))
	step()
	w.Relay()
	step()
	w.Issue(Dollar.PackUnBlacklist(home.Forwarder))
}
