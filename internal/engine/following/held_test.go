package following

import (
	"errors"
	"strings"
	"testing"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// The forgery takes the second number. The first deposit was minted before it, and the fourth is not yet confirmed.
func TestAForgeryHoldsTheUnfinishedTransfersOfItsLane(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{2, 2, 2}, enginetest.Sender)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	w.Ashgrove.Pass(1)
	w.Relay()
	w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Recipient: enginetest.Sender, Amount: 5, Detail: 1 << 39}))
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, 200_000*protocol.Unit)
	for range 3 {
		w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, 2*protocol.Unit)
	}
	w.Brindle.Pass(1)
	for id, want := range map[string]transfer.Stage{
		"deposits/0/1": transfer.Minted, "deposits/0/2": transfer.Held, "deposits/0/3": transfer.Held, "deposits/0/4": transfer.Held,
		"deposits/2/1": transfer.Signing,
	} {
		got, err := inMemory(w).StatusOf(t.Context(), must.Get(transfer.ParseID(id)))
		if err != nil || got.Stage != want || (got.Reason == transfer.ForRepair) != (want == transfer.Held) || got.AsOf != enginetest.TipsOf(w.Ashgrove, w.Brindle) {
			t.Errorf("%s should be %s, and is %+v: %v", id, want, got, err)
		}
	}
}

// Brindle's node lacks the second burn and the first one's confirmations. Ashgrove has released both.
func TestASourceThatLagsHoldsNoTransfer(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, enginetest.Sender)
	w.Ashgrove.Pass(2)
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	lagging, then := enginetest.CloneOf(w.Brindle), enginetest.TipsOf(w.Ashgrove, w.Brindle)
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	w.Brindle.Pass(3)
	w.Relay()
	w.Ashgrove.Pass(5)
	got, err := clientOf(w, ethrpc.NewQuorum(w.Ashgrove), ethrpc.NewQuorum(lagging)).StatusOf(t.Context(), enginetest.FirstPayout)
	if err != nil || got.Stage != transfer.Confirming || got.AsOf != then {
		t.Errorf("it is %+v: %v", got, err)
	}
}

func TestAForgedDeliveryIsAnsweredAsOfItsBlocks(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{1, 1, 1}, enginetest.Sender)
	w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Recipient: enginetest.Sender, Amount: 5, Detail: 1 << 39}))
	tx := enginetest.LastTx(w.Brindle)
	_, err := dialed(t, w, enginetest.Served(t, w.Ashgrove)).Status(t.Context(), tx)
	if none, _ := errors.AsType[*reading.UnknownError](err); none == nil || none.AsOf != enginetest.TipsOf(w.Ashgrove, w.Brindle) || !strings.Contains(err.Error(), "forged") {
		t.Errorf("while the source has no such number: %v", err)
	}
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	got, err := dialed(t, w, enginetest.Served(t, w.Ashgrove)).Status(t.Context(), tx)
	if err != nil || len(got) != 1 || got[0].ID != enginetest.FirstDeposit || got[0].Stage != transfer.Held {
		t.Errorf("once a deposit has that number, it is %+v: %v", got, err)
	}
}

// The first of the delivery's two transfers is final, and alone it would pass for the whole list.
func TestASourceThatLagsCutsNoDeliveryShort(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{1, 1, 1}, enginetest.Sender)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	lagging := enginetest.Served(t, w.Ashgrove)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	w.Relay()
	if got, err := dialed(t, w, lagging).Status(t.Context(), enginetest.LastTx(w.Brindle)); !errors.Is(err, reading.ErrCannotTell) {
		t.Errorf("it is %+v: %v", got, err)
	}
}

// Ashgrove has stalled, and stamps the release as of the stall's start.
func TestABackdatedDeliveryIsNotCutShort(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{1, 1, 1}, enginetest.Sender)
	stalledAt := w.Ashgrove.Tip().Time
	w.Brindle.Wait(200)
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	lagging := enginetest.CloneOf(w.Brindle)
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	w.Relay()
	w.Ashgrove.Backdate(stalledAt + 1)
	w.Brindle = lagging
	if got, err := dialed(t, w, enginetest.Served(t, w.Ashgrove)).Status(t.Context(), enginetest.LastTx(w.Ashgrove)); !errors.Is(err, reading.ErrCannotTell) || !strings.Contains(err.Error(), "what else") {
		t.Errorf("it is %+v: %v", got, err)
	}
}

func TestAShorterBranchHoldsNoMintedDeposit(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{4, 4, 4}, enginetest.Sender)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	tx := enginetest.LastTx(w.Ashgrove)
	w.Ashgrove.Pass(3)
	w.Relay()
	w.Ashgrove.Shorten(3)
	if got, err := dialed(t, w, enginetest.Served(t, w.Ashgrove)).Status(t.Context(), tx); !errors.Is(err, reading.ErrCannotTell) {
		t.Errorf("its transaction has %+v: %v", got, err)
	}
	if got, err := inMemory(w).StatusOf(t.Context(), enginetest.FirstDeposit); !errors.Is(err, reading.ErrCannotTell) {
		t.Errorf("it is %+v: %v", got, err)
	}
	w.OnBoth(bridge.Endpoint.PackPause())
	if got, err := inMemory(w).StatusOf(t.Context(), enginetest.FirstDeposit); !errors.Is(err, reading.ErrCannotTell) {
		t.Errorf("in a pause it is %+v: %v", got, err)
	}
	if w.Ashgrove.Pass(1); statusOf(t, w, protocol.Deposits, 1).Stage != transfer.Minted {
		t.Error("it is not minted once the branch has grown")
	}
}

func TestARepairedForgeryHoldsNoTransfer(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{1, 1, 1}, enginetest.Sender)
	w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Recipient: enginetest.Sender, Amount: 5, Detail: 1 << 39}))
	forgery := enginetest.LastTx(w.Brindle)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	w.Repair()
	w.Resume()
	w.Relay()
	if got := statusOf(t, w, protocol.Deposits, 1); got.Stage != transfer.Minted {
		t.Fatalf("the deposit whose number was taken is %+v", got)
	}
	if got, err := dialed(t, w, enginetest.Served(t, w.Ashgrove)).Status(t.Context(), forgery); !errors.Is(err, reading.ErrUnknown) {
		t.Errorf("the forgery has %+v: %v", got, err)
	}
}
