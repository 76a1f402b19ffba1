package client

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// tracerOf reads a world, whatever the time on its ledgers.
func tracerOf(t *testing.T, w *audittest.World) *tracer {
	at := func(side protocol.Side) *endpoint {
		return &endpoint{Bridge: w.End(side), contract: w.End(side).Bridge}
	}
	c := &Client{deployment: audittest.Deployment, ashgrove: at(protocol.Ashgrove), brindle: at(protocol.Brindle)}
	return &tracer{client: c, views: must.Get(c.look(t.Context()))}
}

// statusOf describes a transfer of lane 0.
func statusOf(t *testing.T, w *audittest.World, direction protocol.Direction, number uint64) transfer.Transfer {
	t.Helper()
	got, err := tracerOf(t, w).byID(t.Context(), transfer.ID{Direction: direction, Number: number})
	must.NoError(t, err)
	return got
}

func TestVoidedIsFinalFromTheDepthOfItsRepair(t *testing.T) {
	w := audittest.NewDeep(t, [3]uint32{2, 3, 4}, sender)
	w.Send(protocol.Payouts, sender, creditor, protocol.Unit)
	w.Brindle.Pass(4)
	w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: sender, Amount: 5}, w.Waiting(protocol.Payouts)[0]))
	w.Repair()
	repairedAt := w.Status(protocol.Ashgrove).RepairedAt
	pass := func() { w.Ashgrove.Pass(1) }
	for _, step := range []func(){func() {}, pass, pass, pass, w.Resume, w.Relay} {
		step()
		confirmations := w.Ashgrove.Tip().Number - repairedAt + 1
		if got := statusOf(t, w, protocol.Payouts, 1); got.Stage != transfer.Voided || got.Final() != (confirmations >= 4) {
			t.Errorf("with %d confirmations of the repair it is %s, and final is %t", confirmations, got.Stage, got.Final())
		}
	}
}

// The creditor is owed a burn, the refund of a true deposit and that of a forged one. A repair strikes only the last.
func TestAStruckRefundIsNotPaidWithTheCreditorsTrueDebts(t *testing.T) {
	refused := common.Address{8}
	w := audittest.New(t, sender, creditor)
	w.Must(w.Govern(protocol.Deposits, minter.PackSetRefused(refused, true)))
	w.Send(protocol.Payouts, sender, creditor, 20*protocol.Unit)
	w.Send(protocol.Deposits, creditor, refused, 9*protocol.Unit)
	w.Issue(token.PackBlacklist(creditor))
	w.Relay()
	w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: creditor, Recipient: refused, Amount: 9 * protocol.Unit, Detail: 1 << 39}))
	w.Relay()
	w.Repair()
	w.Resume()
	expect := func(trueDebts transfer.Stage) {
		t.Helper()
		for i, want := range []transfer.Stage{trueDebts, trueDebts, transfer.Voided} {
			if got := statusOf(t, w, protocol.Payouts, uint64(i+1)); got.Stage != want || !got.Final() {
				t.Errorf("payout %d is %s, and should be %s and final: %+v", i+1, got.Stage, want, got)
			}
		}
	}
	expect(transfer.Owed)
	w.Issue(token.PackUnBlacklist(creditor))
	w.Must(w.Govern(protocol.Payouts, vault.PackPayDebt(creditor)))
	expect(transfer.Released)
}

func TestAnExpiredDepositDoesNotWaitForTheDailyCap(t *testing.T) {
	w := audittest.New(t, sender)
	caps := protocol.CapLimits{Daily: 300_000 * protocol.Unit, Burst: 1 << 50, Refill: time.Hour}
	w.Must(w.Govern(protocol.Deposits, vault.PackLowerCaps(bridge.PackCaps(caps))))
	for range 2 {
		w.Send(protocol.Deposits, sender, creditor, 200_000*protocol.Unit)
	}
	w.Relay()
	for _, want := range []transfer.Reason{transfer.ForCap, ""} {
		s := must.Get(tracerOf(t, w).snapshot(t.Context(), protocol.Deposits))
		if got, err := s.obstacle(t.Context(), must.Get(s.entry(t.Context(), 2, 2, 0))); got != want || err != nil {
			t.Errorf("it waits for %q, and not for %q: %v", got, want, err)
		}
		w.Brindle.Wait(3_601)
		w.Brindle.Pass(1)
	}
}

// The deposit keeps its block and its number, and loses confirmations.
func TestAShorterBranchDoesNotPutMintedMoneyBackInTheVault(t *testing.T) {
	w := audittest.NewDeep(t, [3]uint32{8, 8, 8}, sender)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	w.Ashgrove.Pass(9)
	w.Relay()
	w.Ashgrove.Shorten(5)
	got, both := statusOf(t, w, protocol.Deposits, 1), views{{}, {}}
	if err := both.vouchFor(got); !errors.Is(err, ErrCannotTell) || !strings.Contains(got.Explain(audittest.Deployment), "may have arrived") {
		t.Errorf("it is %s: %s: %v", got.Stage, got.Explain(audittest.Deployment), err)
	}
	w.Ashgrove.Pass(2)
	if got := statusOf(t, w, protocol.Deposits, 1); got.Stage != transfer.Minted || both.vouchFor(got) != nil {
		t.Errorf("once the branch has grown, it is %s", got.Stage)
	}
}
