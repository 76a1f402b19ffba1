package repair_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

const fillFee = ten / 100

var (
	filler, rival = audittest.Filler, audittest.Stranger
	toBob         = protocol.Payment{Recipient: bob, Amount: ten}
)

func wantShortfall(t *testing.T, w *audittest.World, want protocol.Amount) {
	t.Helper()
	if got := w.Plan().Shortfall; got != want {
		t.Errorf("the shortfall is %s, want %s:\n%s", got, want, w.Audit())
	}
}

// Each history has equal payments in several lots, so only the lot and the place tell which has been carried out.
func TestADeepReorgOfFastDepositsRepaysEachFillOnce(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w, dice := audittest.New(t, alice, filler, rival), rand.New(rand.NewPCG(seed, 1))
			start, earned, paid := w.Ashgrove.Tip().Number, map[common.Address]protocol.Amount{}, protocol.Amount(0)
			for series := range byte(6) {
				payments := []protocol.Payment{toBob, toBob, toBob}[dice.IntN(3):]
				count := protocol.Amount(len(payments))
				if paid += count * ten; series == 3 {
					for range count {
						w.Send(protocol.Deposits, alice, bob, ten)
					}
				} else if deposit, who := w.SendFast(alice, series, payments...), dice.IntN(3); who < 2 {
					by := []common.Address{filler, rival}[who]
					w.Fill(by, deposit)
					earned[by], paid = earned[by]+count*fillFee, paid-count*fillFee
				}
			}
			waiting := w.Waiting(protocol.Deposits)
			w.Must(w.Deliver(protocol.Deposits, waiting[:1+dice.IntN(len(waiting))]...))
			orphans := w.Ashgrove.Rewind(start)
			dice.Shuffle(len(orphans), func(i, j int) { orphans[i], orphans[j] = orphans[j], orphans[i] })
			for _, tx := range orphans {
				w.Do(protocol.Ashgrove, tx)
			}

			wantShortfall(t, w, 0)
			finish(t, w)
			wantBalance(t, w, protocol.Payouts, bob, paid)
			wantBalance(t, w, protocol.Payouts, filler, audittest.Opening+earned[filler])
			wantBalance(t, w, protocol.Payouts, rival, audittest.Opening+earned[rival])
			if report := w.FullAudit(); !report.Sound {
				t.Errorf("the replay finds:\n%s", report)
			}
		})
	}
}

func TestAPaymentThatIsSentAgainAtAnotherSpeedIsNotMintedTwice(t *testing.T) {
	plain := func(w *audittest.World) { w.Send(protocol.Deposits, alice, bob, ten) }
	fast := func(series byte) func(*audittest.World) {
		return func(w *audittest.World) { w.SendFast(alice, series, toBob) }
	}
	for _, sends := range [][2]func(*audittest.World){{plain, fast(1)}, {fast(1), plain}, {fast(1), fast(2)}} {
		w := audittest.New(t, alice)
		start := w.Ashgrove.Tip().Number
		sends[0](w)
		w.Relay()
		w.Ashgrove.Rewind(start)
		sends[1](w)
		wantShortfall(t, w, 0)
		finish(t, w)
		wantBalance(t, w, protocol.Payouts, bob, ten)
	}
}

func TestAnInventedLotAroundATruePaymentDoesNotRobItsRecipient(t *testing.T) {
	w := audittest.New(t, alice, rival)
	w.Send(protocol.Deposits, alice, bob, ten)
	invented := evmtest.FastDeposit{From: alice, Ref: common.Hash{1}, Offer: audittest.Offer, Payments: []protocol.Payment{{Recipient: rival, Amount: 1}}}
	w.Fill(rival, invented)
	lot, _ := invented.Entries(1, 1<<39)[0].Lot()
	w.Must(w.Deliver(protocol.Deposits, lot.Entry(bob, ten)))
	wantBalance(t, w, protocol.Payouts, rival, audittest.Opening+ten)

	wantShortfall(t, w, ten)
	finish(t, w)
	wantBalance(t, w, protocol.Payouts, bob, ten)
}

func TestARefundedDepositOfANewKindIsNotDeliveredAgain(t *testing.T) {
	w := audittest.New(t, alice, rival)
	w.Must(w.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(bob, true)))
	w.SendFast(alice, 1, toBob)
	onward := protocol.PackOnward([]protocol.OnwardTransfer{{RefundTo: mallory, Recipient: bob, Amount: ten}})
	w.Do(protocol.Ashgrove, evmtest.Tx{From: rival, To: w.InService(protocol.Ashgrove), Data: bridge.Endpoint.PackDepositOnward(common.Big2, onward)})
	w.Relay()
	w.Brindle.Rewind(0)

	wantShortfall(t, w, 0)
	finish(t, w)
	wantBalance(t, w, protocol.Deposits, alice, audittest.Opening)
	wantBalance(t, w, protocol.Deposits, mallory, ten)
	wantBalance(t, w, protocol.Payouts, bob, 0)
}

func TestAnOnwardBurnIsSettledOnlyByItsOwnLedgerAndRefundAddress(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*protocol.Entry)
		lost   protocol.Amount
	}{
		"renumbered":         {func(*protocol.Entry) {}, 0},
		"to another ledger":  {func(e *protocol.Entry) { e.Detail = audittest.NoChain }, ten},
		"refunded to others": {func(e *protocol.Entry) { e.Sender = mallory }, ten},
	} {
		t.Run(name, func(t *testing.T) {
			w := audittest.New(t, alice)
			w.Send(protocol.Payouts, alice, bob, ten)
			w.SendOnward(alice, audittest.SecondChain, toBob)
			entry := w.Waiting(protocol.Payouts)[1]
			c.change(&entry)
			w.Must(w.Deliver(protocol.Payouts, entry))

			wantShortfall(t, w, c.lost)
			finish(t, w)
			wantBalance(t, w, protocol.Deposits, bob, ten)
			wantBalance(t, w, protocol.Deposits, w.Deployment.Ashgrove.Forwarder, ten+c.lost)
		})
	}
}

func TestAForgedOnwardBurnsDebtIsStruckFromItsRefundAddress(t *testing.T) {
	w := audittest.New(t, alice)
	w.Issue(audittest.Dollar.PackBlacklist(w.Deployment.Ashgrove.Forwarder))
	w.Issue(audittest.Dollar.PackBlacklist(mallory))
	w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.OnwardBurn, Sender: mallory, Recipient: bob, Amount: ten, Detail: audittest.SecondChain}))
	wantShortfall(t, w, 0)
	if finish(t, w); w.Audit().Owed != 0 {
		t.Errorf("the debt stands:\n%s", w.Audit())
	}
}

func TestAWindDownWithFillsAndParcelsUnderWayPaysEveryClaimItsShare(t *testing.T) {
	w := audittest.New(t, alice, filler)
	w.AddRoute()
	w.SendOnward(alice, audittest.SecondChain, toBob)
	before := w.RelayParcels()
	w.Fill(filler, w.SendFast(alice, 1, toBob))
	w.SendOnward(alice, audittest.SecondChain, protocol.Payment{Recipient: bob, Amount: ten + 1}, protocol.Payment{Recipient: bob, Amount: ten + 1})
	w.MoveDollars(w.Deployment.Ashgrove.Custodian, mallory, audittest.Opening)
	w.WindDown()
	w.ShareLoss()
	w.Resume()
	after := w.RelayParcels()

	r := w.FullAudit()
	share := protocol.Amount(float64(ten+1) * float64(r.Ratio.Assets) / float64(r.Ratio.Claims))
	if !r.Sound || r.InFlight != (audit.InFlight{}) || len(r.History) != 1 || r.Forwarder.Waiting != ten+2*share {
		t.Errorf("with a share of %s:\n%s", share, r)
	}
	w.CallForwarder(bridge.PackForward(audittest.SecondChain, append(before, after...)))
	wantBalance(t, w, protocol.Deposits, w.Deployment.Ashgrove.Forwarder, 0)
	if r := w.FullAudit(); !r.Sound || r.Forwarder.Waiting != 0 {
		t.Errorf("once all has gone on:\n%s", r)
	}
	wantBalance(t, w, protocol.Payouts, filler, audittest.Opening-ten+fillFee) // A wind-down mints nothing, so it refunded the depositor.
}
