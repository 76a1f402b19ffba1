package client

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
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// oldOrder is to Alice herself. The lanes alternate, so that a batch has several logs.
func oldOrder(direction protocol.Direction, text string) Order {
	return Order{Direction: direction, To: alice.Address(), Amount: protocol.Amount(1+int(text[0])%2*2_000) * dollar, Reference: text}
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
	w, paid := version1test.New(t, alice.Address()), map[protocol.Direction]map[string]common.Hash{}
	for _, direction := range protocol.Directions {
		paid[direction] = map[string]common.Hash{"single": w.SendOld(direction, alice.Address(), oldPayments("single")[0])}
		for _, batch := range [][]string{{"a", "b", "d", "twin "}, {"17"}, {"e", "a", "single"}} {
			tx := w.SendOldBatch(direction, alice.Address(), oldPayments(batch...)...)
			for _, text := range batch {
				paid[direction][text] = cmp.Or(paid[direction][text], tx)
			}
		}
		w.SendOld(protocol.Deposits, alice.Address(), version1.Payment{To: alice.Address(), Amount: 500 * dollar})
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
					order.To = creditor
					if _, err := pay(order); w.expectRefusedAs(err, ErrConflict)[0].Payment.Tx != tx {
						w.t.Errorf("the conflict is %v", err)
					}
				}
				_, err := pay(oldOrder(direction, "twin"))
				w.expectRefusedAs(err, ErrUsed)
				must.Get(pay(orderOf(direction, Text("new "+way))))
			}
			must.Get(w.SendBatch(w.ctx, alice, []Order{orderOf(direction, Number("s", 17)), orderOf(direction, Text("beside a number"))}))
			must.Get(w.ways()["sponsored batch"](orderOf(direction, Number(transfer.WindowSeries, 17))))
			got := must.Get(w.Cancel(w.ctx, alice, direction, Text("b"), Text("unwanted"))).Uses
			if got[0].State != Paid || got[1].State != Cancelled {
				w.t.Errorf("cancelling gave %v", got)
			}
			w.expectQueued(direction, 7*dollar)
		}
	})
}

func TestNeitherAMissingLogNorABlindCancelHidesAnOldPayment(t *testing.T) {
	t.Parallel()
	w, paid := takenOver(t)
	record := w.Status(protocol.Brindle).Contracts.References
	hash := must.Get(bridge.View(t.Context(), w.Brindle, record, w.Brindle.Tip().Hash, references.PackOldBatches(alice.Address()), references.UnpackOldBatches))
	callUnchecked(w.World, record, references.PackCancel([][32]byte{Text("b").Ref()}, hash))
	check := func(hidden string) {
		for text, tx := range paid[protocol.Payouts] {
			got, err := inMemory(w.World).LookUp(t.Context(), protocol.Payouts, alice.Address(), Text(text))
			if (hidden == "" || !errors.Is(err, errNoLog)) && (err != nil || got.Uses[0].State != Paid || got.Uses[0].Payment.Tx != tx) {
				t.Errorf("without %q, %q gave %v, %v", hidden, text, got.Uses, err)
			}
		}
	}
	check("")
	eachLogHidden(w.Brindle, check)
}

func TestOldBatchesAreReadOnceAndTheirCacheIsSafeToLose(t *testing.T) {
	old := version1test.New(t, alice.Address())
	for i := range 300 {
		old.SendOldBatch(protocol.Deposits, alice.Address(), oldPayments(fmt.Sprint("a", i), fmt.Sprint("b", i))...)
	}
	old.TakeOver()
	folder := t.TempDir()
	goLive(t, old.World, func(w *live) {
		restart := func() {
			w.Client = w.newClient()
			w.ashgrove.cacheDir = folder
		}
		pay := func(text string) int {
			return w.requestsToSend(protocol.Deposits, func() (Sent, error) { return w.send(Deposit(creditor, dollar, text)) })
		}
		restart()
		w.Ashgrove.Hide = func(log types.Log) bool { return log.BlockNumber < 100 }
		if _, err := w.send(Deposit(creditor, dollar, "first")); !errors.Is(err, errNoLog) {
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
		misdirected := strings.ReplaceAll(string(whole), string(alice.Address().Bytes()), string(creditor[:]))
		for _, damaged := range [][]byte{nil, whole[:len(whole)/2], []byte(misdirected)} {
			must.NoError(w.t, os.WriteFile(path, damaged, 0o600))
			restart()
			if got, err := w.send(oldOrder(protocol.Deposits, "a0")); err != nil || !got.Repeat {
				w.t.Errorf("with a damaged cache, a retry gave %+v, %v", got, err)
			}
		}
		w.expectQueued(protocol.Deposits, 3*dollar)
	})
}

func TestAfterATakeoverTheLargestBatchesStillFit(t *testing.T) {
	old := version1test.New(t, alice.Address())
	keys, addresses := customers(130)
	var funding []version1.Payment
	for _, address := range addresses {
		funding = append(funding, version1.Payment{To: address, Amount: 2 * dollar})
	}
	old.SendOldBatch(protocol.Deposits, alice.Address(), funding...)
	old.TakeOver()
	goLive(t, old.World, func(w *live) {
		var texts []Order
		for i := range MaxBatch {
			texts = append(texts, Deposit(common.MaxAddress, protocol.Amount(1+i/5%2*2_000)*dollar, fmt.Sprint(i)))
		}
		must.Get(w.SendBatch(w.ctx, alice, texts))
		if most, _ := gasOf(batchOf(texts...).Groups); w.nodes[protocol.Ashgrove].lastGas > most {
			w.t.Errorf("the texts took %d gas, and at most %d was expected", w.nodes[protocol.Ashgrove].lastGas, most)
		}
		var burns []Authorization
		for _, key := range keys {
			burns = append(burns, w.signBlindly(key, NumberedBurn(creditor, dollar, transfer.WindowSeries, 1)))
		}
		w.SubmitBatch(w.ctx, sponsor, burns)
		w.expectQueued(protocol.Payouts, 130*dollar)
	})
}

func TestADebtOfVersion1IsPaidAheadOfNewOnes(t *testing.T) {
	t.Parallel()
	w := version1test.New(t, sender)
	oldDeposit := w.SendOld(protocol.Deposits, sender, version1.Payment{To: sender, Amount: 50 * dollar})
	w.RelayOld()
	w.Issue(token.PackBlacklist(creditor))
	w.SendOld(protocol.Payouts, sender, version1.Payment{To: creditor, Amount: 30 * dollar})
	w.TakeOver()
	parkBurns(w.World, 5)
	if got := must.Get(inMemory(w.World).Balance(t.Context(), creditor)); got.Owed != 35*dollar {
		t.Errorf("%s is owed", got.Owed)
	}
	payment := payCreditor(w.World)
	c := dialed(t, w.World, served(t, w.Ashgrove))
	if got, err := c.Status(t.Context(), payment); err != nil || len(got) != 1 || got[0].Debt != (transfer.Fate{Paid: 5 * dollar}) {
		t.Errorf("the payment shows %+v, %v", got, err)
	}
	if got, err := c.Status(t.Context(), oldDeposit); err != nil || got[0].Stage != transfer.Minted {
		t.Errorf("a deposit into version 1 gave %+v, %v", got, err)
	}
}

func TestBeforeTheHandoverNothingIsPaidOrCancelled(t *testing.T) {
	old := version1test.New(t, alice.Address())
	tx := old.SendOldBatch(protocol.Deposits, alice.Address(), oldPayments("a")...)
	old.Close()
	_, err := dialed(t, old.World, served(t, old.Ashgrove)).Pay(t.Context(), alice, oldOrder(protocol.Deposits, "a"), WaitOptions{})
	if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "has been paid in transaction "+tx.Hex()) {
		t.Errorf("a wait for a payment that version 1 has yet to deliver gave %v", err)
	}
	goLive(t, old.World, func(w *live) {
		_, err := w.send(oldOrder(protocol.Deposits, "b"))
		_, uncancelled := w.Cancel(w.ctx, alice, protocol.Deposits, Text("b"))
		if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "not open yet") || !errors.Is(uncancelled, ErrRefused) {
			w.t.Errorf("it gave %v and %v", err, uncancelled)
		}
	})
}

// forgetful says that the first of the references that it is asked about is unused, whatever its owner's old batches have.
type forgetful struct{ *miner }

func (f forgetful) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	output, err := f.miner.Call(ctx, call, at)
	if bytes.Contains(call.Data, references.PackLookUp(alice.Address(), nil)[:4]) {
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
			_, err := clientOf(w.World, ethrpc.NewQuorum(nodes...), brindle).SendBatch(w.ctx, alice, orders)
			w.expectQueued(protocol.Deposits, 0)
			w.expectRefusedAs(err, ErrUsed)
		}
	})
}

func TestAnOrderThatWasSignedForVersion1IsStale(t *testing.T) {
	old, _ := takenOver(t)
	goLive(t, old.World, func(w *live) {
		a := Authorization{Order: Burn(creditor, dollar, "r"), From: alice.Address(), ValidBefore: 1 << 39, Bridge: old.Old.Brindle.Bridge}
		a.Signature = must.Get(accountOf(alice).sign(w.digest(a)))
		a.Bridge = common.Address{} // Version 1 had no such field.
		_, alone := w.Submit(w.ctx, sponsor, a)
		for _, err := range []error{alone, w.SubmitBatch(w.ctx, sponsor, []Authorization{a})[0].Err} {
			if !errors.Is(err, ErrStaleAuthorization) {
				w.t.Errorf("it gave %v", err)
			}
		}
	})
}

// The running hash covers only the references, so it is the same on both branches.
func TestABatchThatWasReadBeforeTheHandoverIsNotKeptThroughAReorg(t *testing.T) {
	folder := t.TempDir()
	for _, amount := range []protocol.Amount{dollar, 2 * dollar} {
		branch := version1test.New(t, alice.Address())
		branch.SendOldBatch(protocol.Deposits, alice.Address(), version1.Payment{Ref: Text("a").Ref(), To: creditor, Amount: amount})
		branch.Close()
		c := inMemory(branch.World)
		c.ashgrove.cacheDir = folder
		if got := must.Get(c.LookUp(t.Context(), protocol.Deposits, alice.Address(), Text("a"))).Uses[0]; got.Payment.Amount != amount {
			t.Errorf("%s was paid, but %s", amount, got)
		}
	}
}
