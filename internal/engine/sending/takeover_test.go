package sending

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/internal/chain/version1/version1test"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// oldOrder is to Alice herself. The lanes alternate, so that a batch has several logs.
func oldOrder(direction protocol.Direction, text string) Order {
	return Order{Direction: direction, To: enginetest.Alice.Address(), Amount: protocol.Amount(1+int(text[0])%2*2_000) * enginetest.Dollar, Reference: text}
}

func oldPayments(texts ...string) (payments []version1.Payment) {
	for _, text := range texts {
		order := oldOrder(protocol.Deposits, text)
		payments = append(payments, version1.Payment{Ref: order.Ref(), To: order.To, Amount: order.Amount})
	}
	return payments
}

// takenOver returns a bridge through whose version 1 Alice has paid some texts, and the transaction that first paid each.
func takenOver(t *testing.T) (*version1test.World, map[protocol.Direction]map[string]common.Hash) {
	w, paid := version1test.New(t, enginetest.Alice.Address()), map[protocol.Direction]map[string]common.Hash{}
	for _, direction := range protocol.Directions {
		paid[direction] = map[string]common.Hash{"single": w.SendOld(direction, enginetest.Alice.Address(), oldPayments("single")[0])}
		for _, batch := range [][]string{{"a", "b", "d", "twin "}, {"17"}, {"e", "a", "single"}} {
			tx := w.SendOldBatch(direction, enginetest.Alice.Address(), oldPayments(batch...)...)
			for _, text := range batch {
				paid[direction][text] = cmp.Or(paid[direction][text], tx)
			}
		}
		w.SendOld(protocol.Deposits, enginetest.Alice.Address(), version1.Payment{To: enginetest.Alice.Address(), Amount: 500 * enginetest.Dollar})
		w.RelayOld()
	}
	w.TakeOver()
	return w, paid
}

func TestAfterATakeoverNoOldReferencePaysAgain(t *testing.T) {
	old, paid := takenOver(t)
	goLive(t, old.World, func(w *live) {
		for direction, texts := range paid {
			for way, pay := range w.ways() {
				for text, tx := range texts {
					order := oldOrder(direction, text)
					if got, err := pay(order); err != nil || got.Tx != tx || !got.Repeat || got.OtherBridge != old.Old.End(direction.Source()).Bridge {
						w.t.Errorf("%q, as a %s: %+v, %v", text, way, got, err)
					}
					order.To = enginetest.Creditor
					if _, err := pay(order); w.expectRefusedAs(err, reading.ErrConflict)[0].Payment.Tx != tx {
						w.t.Errorf("the conflict is %v", err)
					}
				}
				_, err := pay(oldOrder(direction, "twin"))
				w.expectRefusedAs(err, reading.ErrUsed)
				must.Get(pay(orderOf(direction, reading.Text("new "+way))))
			}
			must.Get(w.SendBatch(w.ctx, enginetest.Alice, []Order{orderOf(direction, reading.Number("s", 17)), orderOf(direction, reading.Text("beside a number"))}))
			must.Get(w.ways()["sponsored batch"](orderOf(direction, reading.Number(transfer.WindowSeries, 17))))
			got := must.Get(w.Cancel(w.ctx, enginetest.Alice, direction, reading.Text("b"), reading.Text("unwanted"))).Uses
			if got[0].State != reading.Paid || got[1].State != reading.Cancelled {
				w.t.Errorf("cancelling gave %v", got)
			}
			w.expectQueued(direction, 7*enginetest.Dollar)
		}
	})
}

func TestNeitherAMissingLogNorABlindCancelHidesAnOldPayment(t *testing.T) {
	t.Parallel()
	w, paid := takenOver(t)
	record := w.Status(protocol.Brindle).Contracts.References
	hash := must.Get(bridge.View(t.Context(), w.Brindle, record, w.Brindle.Tip().Hash, bridge.References.PackOldBatches(enginetest.Alice.Address()), bridge.References.UnpackOldBatches))
	callUnchecked(w.World, record, bridge.References.PackCancel([][32]byte{reading.Text("b").Ref()}, hash))
	check := func(hidden string) {
		for text, tx := range paid[protocol.Payouts] {
			got, err := inMemory(w.World).LookUp(t.Context(), protocol.Payouts, enginetest.Alice.Address(), reading.Text(text))
			if (hidden == "" || !errors.Is(err, reading.ErrNoLog)) && (err != nil || got.Uses[0].State != reading.Paid || got.Uses[0].Payment.Tx != tx) {
				t.Errorf("without %q, %q gave %v, %v", hidden, text, got.Uses, err)
			}
		}
	}
	check("")
	enginetest.EachLogHidden(w.Brindle, check)
}

func TestOldBatchesAreReadOnceAndTheirCacheIsSafeToLose(t *testing.T) {
	old := version1test.New(t, enginetest.Alice.Address())
	for i := range 300 {
		old.SendOldBatch(protocol.Deposits, enginetest.Alice.Address(), oldPayments(fmt.Sprint("a", i), fmt.Sprint("b", i))...)
	}
	old.TakeOver()
	folder := t.TempDir()
	goLive(t, old.World, func(w *live) {
		restart := func() {
			w.Client = w.newClient()
			w.Client.Ledgers[protocol.Ashgrove].CacheDir = folder
		}
		pay := func(text string) int {
			return w.requestsToSend(protocol.Deposits, func() (Sent, error) { return w.send(Deposit(enginetest.Creditor, enginetest.Dollar, text)) })
		}
		restart()
		w.Ashgrove.Hide = func(log types.Log) bool { return log.BlockNumber < 100 }
		if _, err := w.send(Deposit(enginetest.Creditor, enginetest.Dollar, "first")); !errors.Is(err, reading.ErrNoLog) {
			w.t.Fatalf("without the oldest logs it gave %v", err)
		}
		restart() // What was read before the failure is not read again.
		w.Ashgrove.Hide = func(log types.Log) bool { return log.BlockNumber > 100 && log.BlockNumber < 300 }
		w.t.Logf("the payment that read the rest took %d requests", pay("first"))
		warm := pay("second")
		if restart(); max(warm, pay("third")) > mostRequests {
			w.t.Error("a later payment took over 17 requests")
		}

		w.Ashgrove.Hide = nil
		path := must.Get(filepath.Glob(filepath.Join(folder, "*")))[0]
		whole := must.Get(os.ReadFile(path))
		misdirected := strings.ReplaceAll(string(whole), string(enginetest.Alice.Address().Bytes()), string(enginetest.Creditor[:]))
		for _, damaged := range [][]byte{nil, whole[:len(whole)/2], []byte(misdirected)} {
			must.NoError(w.t, os.WriteFile(path, damaged, 0o600))
			restart()
			if got, err := w.send(oldOrder(protocol.Deposits, "a0")); err != nil || !got.Repeat {
				w.t.Errorf("with a damaged cache, a retry gave %+v, %v", got, err)
			}
		}
		w.expectQueued(protocol.Deposits, 3*enginetest.Dollar)
	})
}

func TestAfterATakeoverTheLargestBatchesStillFit(t *testing.T) {
	old := version1test.New(t, enginetest.Alice.Address())
	keys, addresses := customers(130)
	var funding []version1.Payment
	for _, address := range addresses {
		funding = append(funding, version1.Payment{To: address, Amount: 2 * enginetest.Dollar})
	}
	old.SendOldBatch(protocol.Deposits, enginetest.Alice.Address(), funding...)
	old.TakeOver()
	goLive(t, old.World, func(w *live) {
		var texts []Order
		for i := range MaxBatch {
			texts = append(texts, Deposit(common.MaxAddress, protocol.Amount(1+i/5%2*2_000)*enginetest.Dollar, fmt.Sprint(i)))
		}
		must.Get(w.SendBatch(w.ctx, enginetest.Alice, texts))
		estimated, spare := workOf(Order{}, batchOf(texts...).Groups)
		if most := estimated.Plus(spare).Osaka; w.nodes[protocol.Ashgrove].lastGas > most {
			w.t.Errorf("the texts took %d gas, and at most %d was expected", w.nodes[protocol.Ashgrove].lastGas, most)
		}
		var burns []Authorization
		for _, key := range keys {
			burns = append(burns, w.signBlindly(key, NumberedBurn(enginetest.Creditor, enginetest.Dollar, transfer.WindowSeries, 1)))
		}
		w.SubmitBatch(w.ctx, sponsor, burns)
		w.expectQueued(protocol.Payouts, 130*enginetest.Dollar)
	})
}

func TestADebtOfVersion1IsPaidAheadOfNewOnes(t *testing.T) {
	t.Parallel()
	w := version1test.New(t, enginetest.Sender)
	oldDeposit := w.SendOld(protocol.Deposits, enginetest.Sender, version1.Payment{To: enginetest.Sender, Amount: 50 * enginetest.Dollar})
	w.RelayOld()
	w.Issue(reading.Token.PackBlacklist(enginetest.Creditor))
	w.SendOld(protocol.Payouts, enginetest.Sender, version1.Payment{To: enginetest.Creditor, Amount: 30 * enginetest.Dollar})
	w.TakeOver()
	enginetest.ParkBurns(w.World, 5)
	if got := must.Get(inMemory(w.World).Balance(t.Context(), enginetest.Creditor)); got.Owed != 35*enginetest.Dollar {
		t.Errorf("%s is owed", got.Owed)
	}
	payment := enginetest.PayCreditor(w.World)
	c := dialed(t, w.World, enginetest.Served(t, w.Ashgrove))
	if got, err := c.Status(t.Context(), payment); err != nil || len(got) != 1 || got[0].Debt != (transfer.Fate{Paid: 5 * enginetest.Dollar}) {
		t.Errorf("the payment shows %+v, %v", got, err)
	}
	if got, err := c.Status(t.Context(), oldDeposit); err != nil || got[0].Stage != transfer.Minted {
		t.Errorf("a deposit into version 1 gave %+v, %v", got, err)
	}
}

func TestBeforeTheHandoverNothingIsPaidOrCancelled(t *testing.T) {
	old := version1test.New(t, enginetest.Alice.Address())
	tx := old.SendOldBatch(protocol.Deposits, enginetest.Alice.Address(), oldPayments("a")...)
	old.Close()
	_, err := dialed(t, old.World, enginetest.Served(t, old.Ashgrove)).Pay(t.Context(), enginetest.Alice, oldOrder(protocol.Deposits, "a"), following.WaitOptions{})
	if !errors.Is(err, reading.ErrRefused) || !strings.Contains(err.Error(), "has been paid in transaction "+tx.Hex()) {
		t.Errorf("a wait for a payment that version 1 has yet to deliver gave %v", err)
	}
	goLive(t, old.World, func(w *live) {
		_, err := w.send(oldOrder(protocol.Deposits, "b"))
		_, uncancelled := w.Cancel(w.ctx, enginetest.Alice, protocol.Deposits, reading.Text("b"))
		if !errors.Is(err, reading.ErrRefused) || !strings.Contains(err.Error(), "not open yet") || !errors.Is(uncancelled, reading.ErrRefused) {
			w.t.Errorf("it gave %v and %v", err, uncancelled)
		}
	})
}

// forgetful says that the first of the references that it is asked about is unused, whatever its owner's old batches have.
type forgetful struct{ *miner }

func (f forgetful) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	output, err := f.miner.Call(ctx, call, at)
	if bytes.Contains(call.Data, bridge.References.PackLookUp(enginetest.Alice.Address(), nil)[:4]) {
		output = bytes.Replace(output, common.Hash{31: 4}.Bytes(), common.Hash{}.Bytes(), 1)
	}
	return output, err
}

func TestALyingNodeCannotHaveAnOldBatchPaidAgainBesideANewText(t *testing.T) {
	old, _ := takenOver(t)
	goLive(t, old.World, func(w *live) {
		honest, brindle := w.nodes[protocol.Ashgrove], ethrpc.NewQuorum(w.nodes[protocol.Brindle])
		for _, nodes := range [][]ethrpc.Client{{forgetful{honest}, honest, honest}, {forgetful{honest}}} {
			orders := []Order{oldOrder(protocol.Deposits, "b"), oldOrder(protocol.Deposits, "new")}
			_, err := clientOf(w.World, ethrpc.NewQuorum(nodes...), brindle).SendBatch(w.ctx, enginetest.Alice, orders)
			w.expectQueued(protocol.Deposits, 0)
			w.expectRefusedAs(err, reading.ErrUsed)
		}
	})
}

func TestAnOrderThatWasSignedForVersion1IsStale(t *testing.T) {
	old, _ := takenOver(t)
	goLive(t, old.World, func(w *live) {
		a := Authorization{Order: Burn(enginetest.Creditor, enginetest.Dollar, "r"), From: enginetest.Alice.Address(), ValidBefore: 1 << 39, Bridge: old.Old.Brindle.Bridge}
		a.Signature = must.Get(accountOf(enginetest.Alice).sign(w.digest(a)))
		a.Bridge = common.Address{} // Version 1 had no such field.
		_, alone := w.Submit(w.ctx, sponsor, a)
		for _, err := range []error{alone, w.SubmitBatch(w.ctx, sponsor, []Authorization{a})[0].Err} {
			if !errors.Is(err, reading.ErrStaleAuthorization) {
				w.t.Errorf("it gave %v", err)
			}
		}
	})
}

// The running hash covers only the references, so it is the same on both branches.
func TestABatchThatWasReadBeforeTheHandoverIsNotKeptThroughAReorg(t *testing.T) {
	folder := t.TempDir()
	for _, amount := range []protocol.Amount{enginetest.Dollar, 2 * enginetest.Dollar} {
		branch := version1test.New(t, enginetest.Alice.Address())
		branch.SendOldBatch(protocol.Deposits, enginetest.Alice.Address(), version1.Payment{Ref: reading.Text("a").Ref(), To: enginetest.Creditor, Amount: amount})
		branch.Close()
		c := inMemory(branch.World)
		c.Ledgers[protocol.Ashgrove].CacheDir = folder
		if got := must.Get(c.LookUp(t.Context(), protocol.Deposits, enginetest.Alice.Address(), reading.Text("a"))).Uses[0]; got.Payment.Amount != amount {
			t.Errorf("%s was paid, but %s", amount, got)
		}
	}
}
