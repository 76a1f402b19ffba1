package sending

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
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

func orderOf(direction protocol.Direction, reference reading.Reference) Order {
	return Order{Direction: direction, To: enginetest.Creditor, Amount: enginetest.Dollar, Reference: reference.Text, Numbered: reference.Numbered}
}

func batchOf(orders ...Order) bindings.Batch {
	return bindings.Batch{Groups: groupsOf(protocol.DefaultLaneLimits, orders)}
}

// callUnchecked has Alice call a contract of Brindle without the client. It returns the transaction.
func callUnchecked(w *audittest.World, to common.Address, data []byte) common.Hash {
	w.Must(w.Brindle.Mine(evmtest.Tx{From: enginetest.Alice.Address(), To: to, Data: data}))
	return w.Brindle.Tip().Hash
}

func burnUnchecked(w *audittest.World, reference reading.Reference) common.Hash {
	return callUnchecked(w, w.InService(protocol.Brindle), bridge.Minter.PackBurnMany(common.Big1, batchOf(orderOf(protocol.Payouts, reference))))
}

func TestAReferencePaysOnceWhicheverWayComesFirst(t *testing.T) {
	goLive(t, audittest.New(t, enginetest.Alice.Address()), func(w *live) {
		for _, direction := range protocol.Directions {
			var number uint64
			for first, pay := range w.ways() {
				number++
				// The text that spells a number is another reference.
				for _, reference := range []reading.Reference{reading.Text(fmt.Sprint(number)), reading.Number("payroll", number), reading.Number(transfer.WindowSeries, number)} {
					order := orderOf(direction, reference)
					paid, err := pay(order)
					if err != nil || paid.Repeat {
						w.t.Fatalf("%s, as a %s: %+v, %v", reference, first, paid, err)
					}
					other := order
					other.Amount++
					for second, retry := range w.ways() {
						if again, err := retry(order); err != nil || again != (Sent{Tx: paid.Tx, MinBlock: paid.MinBlock, Repeat: true}) {
							w.t.Errorf("%s, as a %s and then a %s: %+v, %v", reference, first, second, again, err)
						}
						_, err := retry(other)
						if named := w.expectRefusedAs(err, reading.ErrConflict)[0]; named.Reference != reference || named.Payment.Tx != paid.Tx {
							w.t.Errorf("the conflict over %s names %s", reference, named)
						}
					}
				}
			}
			w.expectQueued(direction, 12*enginetest.Dollar)
		}
	})
}

func TestABatchThatIsPaidInPartNamesItsUsedReferences(t *testing.T) {
	goLive(t, audittest.New(t, enginetest.Alice.Address()), func(w *live) {
		orders := numbered(protocol.Deposits, "s", 1, 4)
		must.Get(w.send(orders[1]))
		must.Get(w.Cancel(w.ctx, enginetest.Alice, protocol.Deposits, ReferenceOf(orders[3])))
		_, err := w.SendBatch(w.ctx, enginetest.Alice, orders)
		if named := w.expectRefusedAs(err, reading.ErrCancelled); len(named) != 2 || named[0].Numbered.Number != 2 || named[0].State != reading.Paid || errors.Is(err, reading.ErrConflict) {
			w.t.Errorf("it names %v", named)
		}
		must.Get(w.SendBatch(w.ctx, enginetest.Alice, []Order{orders[2], orders[0]}))
		w.expectQueued(protocol.Deposits, 3*enginetest.Dollar)
	})
}

func TestCancelStopsSignedOrdersAndReportsWhatWasPaidFirst(t *testing.T) {
	goLive(t, audittest.NewDeep(t, [3]uint32{2, 4, 8}, enginetest.Alice.Address()), func(w *live) {
		for _, direction := range protocol.Directions {
			unwanted := []reading.Reference{reading.Text("rent"), reading.Number("s", 7), reading.Number(transfer.WindowSeries, 1), reading.Text("paid")}
			var signed []Authorization
			for _, reference := range unwanted {
				signed = append(signed, w.sign(enginetest.Alice, orderOf(direction, reference)))
			}
			paid := must.Get(w.Submit(w.ctx, sponsor, signed[3]))
			w.OnBoth(bridge.Endpoint.PackPause())
			for range 2 {
				got := must.Get(w.Cancel(w.ctx, enginetest.Alice, direction, unwanted...)).Uses
				if slices.ContainsFunc(got[:3], func(u reading.Use) bool { return u.State != reading.Cancelled || !u.Final }) || got[3].Payment.Tx != paid.Tx {
					w.t.Errorf("it gave %v", got)
				}
			}
			w.Resume()
			for _, result := range w.SubmitBatch(w.ctx, sponsor, signed[:3]) {
				w.expectRefusedAs(result.Err, reading.ErrCancelled)
			}
			if sent := len(w.nodes[direction.Source()].mined); sent != 2 {
				w.t.Errorf("a payment and a cancellation took %d transactions", sent)
			}
			w.expectQueued(direction, enginetest.Dollar)
		}
	})
}

func TestACancellationThatAReorgUndoesIsNeverCalledFinal(t *testing.T) {
	for _, want := range []reading.State{reading.Cancelled, reading.Paid} {
		t.Run(string(want), func(t *testing.T) {
			goLive(t, audittest.NewDeep(t, [3]uint32{2, 4, 8}, enginetest.Alice.Address()), func(w *live) {
				before, result := w.Brindle.Tip().Number, make(chan reading.Use, 1)
				go func() {
					result <- must.Get(w.Cancel(w.ctx, enginetest.Alice, protocol.Payouts, reading.Text("rent"))).Uses[0]
				}()
				time.Sleep(6500 * time.Millisecond)
				if got := must.Get(w.LookUp(w.ctx, protocol.Payouts, enginetest.Alice.Address(), reading.Text("rent"))).Uses[0]; got.State != reading.Cancelled || got.Final || len(result) > 0 {
					w.t.Fatalf("with 6 of 8 confirmations it is %+v", got)
				}
				done := w.nodes[protocol.Brindle].serve()
				if w.Brindle.Rewind(before); want == reading.Paid {
					burnUnchecked(w.World, reading.Text("rent"))
				}
				done()
				if got := <-result; got.State != want || !got.Final {
					w.t.Errorf("it ended as %+v", got)
				}
			})
		})
	}
}

func TestANumberBehindTheWindowIsExpiredAndNeverPaid(t *testing.T) {
	goLive(t, audittest.New(t, enginetest.Alice.Address()), func(w *live) {
		burn := func(number uint64) Order {
			return NumberedBurn(enginetest.Creditor, enginetest.Dollar, transfer.WindowSeries, number)
		}
		for _, number := range []uint64{1, 60, 66} {
			must.Get(w.send(burn(number)))
		}
		for _, pay := range w.ways() {
			for _, number := range []uint64{1, 2} {
				_, err := pay(burn(number))
				w.expectRefusedAs(err, reading.ErrExpired)
			}
			if _, err := pay(burn(131)); !errors.Is(err, reading.ErrRefused) || errors.Is(err, reading.ErrUsed) {
				w.t.Errorf("a number too far ahead gave %v", err)
			}
		}
		if _, err := w.SendBatch(w.ctx, enginetest.Alice, numbered(protocol.Payouts, transfer.WindowSeries, 67, 65)); !errors.Is(err, reading.ErrRefused) {
			w.t.Errorf("a batch that outruns its own first number gave %v", err)
		}
		if next := must.Get(w.NextInWindow(w.ctx, enginetest.Alice.Address())); next != 67 {
			w.t.Errorf("the next number is %d", next)
		}
		w.expectQueued(protocol.Payouts, 3*enginetest.Dollar)
	})
}

// mixedHistory uses 140 numbers of a series, a block for each, in every way and partly out of order. It returns the payments.
func mixedHistory(w *audittest.World, series string) map[reading.Reference]reading.Payment {
	paid, c := map[reading.Reference]reading.Payment{}, inMemory(w)
	end, record := w.InService(protocol.Brindle), w.Status(protocol.Brindle).Contracts.References
	for i := range uint64(140) {
		number := i
		if i >= 100 {
			number ^= 3
		}
		reference := reading.Number(series, number)
		order := orderOf(protocol.Payouts, reference)
		order.Amount += protocol.Amount(i)
		switch {
		case i%5 == 1:
			callUnchecked(w, record, bridge.References.PackCancel([][32]byte{order.Ref()}, common.Hash{}))
			continue
		case i%5 == 2:
			callUnchecked(w, end, bridge.Minter.PackPayMany(batchOf(order)))
		case i%5 == 3 && series == transfer.WindowSeries:
			a := Authorization{Order: order, From: enginetest.Alice.Address(), ValidBefore: 1 << 39, Bridge: end}
			a.Signature = must.Get(accountOf(enginetest.Alice).sign(c.digest(a)))
			callUnchecked(w, end, packBurnSigned(protocol.DefaultLaneLimits, []*submitted{c.newSubmitted(a, false)}))
		default:
			callUnchecked(w, end, bridge.Minter.PackBurn(order.asBurn(w.Deployment)))
		}
		paid[reference] = reading.Payment{To: enginetest.Creditor, Amount: order.Amount, Tx: w.Brindle.Tip().Hash, Block: w.Brindle.Tip().Number, Instant: i%5 == 2}
	}
	return paid
}

func TestEveryPaymentIsFoundBehindAnyMixOfLaterUses(t *testing.T) {
	t.Parallel()
	for _, series := range []string{"payroll", transfer.WindowSeries} {
		w := audittest.New(t, enginetest.Alice.Address())
		paid := mixedHistory(w, series)
		var asked []reading.Reference
		for number := range uint64(141) {
			asked = append(asked, reading.Number(series, number))
		}
		for number, got := range must.Get(inMemory(w).LookUp(t.Context(), protocol.Payouts, enginetest.Alice.Address(), asked...)).Uses {
			payment, isPaid := paid[got.Reference]
			want := reading.Cancelled
			switch {
			case number == 140:
				want = reading.Unused
			case isPaid && series == transfer.WindowSeries && number < 140-reading.WindowSize:
				want = reading.Expired
			case isPaid:
				want = reading.Paid
			}
			if got.State != want || got.Final == (want == reading.Unused) || want == reading.Paid && *got.Payment != payment {
				t.Errorf("%s, and should be %s by %+v", got, want, payment)
			}
		}
	}
}

func TestNoMissingLogMakesAPaidReferenceLookUnpaid(t *testing.T) {
	w, paid := audittest.New(t, enginetest.Alice.Address()), map[reading.Reference]common.Hash{}
	for _, reference := range []reading.Reference{reading.Text("a"), reading.Number("s", 1), reading.Number("s", 2), reading.Text("b"), reading.Number("s", 4), reading.Number("s", 3)} {
		paid[reference] = burnUnchecked(w, reference)
	}
	enginetest.EachLogHidden(w.Brindle, func(hidden string) {
		for reference, tx := range paid {
			got, err := inMemory(w).LookUp(t.Context(), protocol.Payouts, enginetest.Alice.Address(), reference)
			if !errors.Is(err, reading.ErrNoLog) && (err != nil || got.Uses[0].State != reading.Paid || got.Uses[0].Payment.Tx != tx) {
				t.Errorf("without %s, it gave %v, %v", hidden, got.Uses, err)
			}
		}
	})
}

func TestATwinThatWasPaidHoldsBackItsCleanForm(t *testing.T) {
	goLive(t, audittest.New(t, enginetest.Alice.Address()), func(w *live) {
		for _, twin := range []string{"\ufeffa1", "b1\r", "c1 ", "Jose\u0301", "\ufeffe\u03011 \r"} {
			_, err := w.Cancel(w.ctx, enginetest.Alice, protocol.Payouts, reading.Text(twin))
			if _, unknown := w.LookUp(w.ctx, protocol.Payouts, enginetest.Alice.Address(), reading.Text(twin)); !errors.Is(err, reading.ErrRefused) || !errors.Is(unknown, reading.ErrRefused) {
				w.t.Errorf("while %+q is unused, it gave %v and %v", twin, err, unknown)
			}
			tx := burnUnchecked(w.World, reading.Text(twin))
			if again, err := w.send(orderOf(protocol.Payouts, reading.Text(twin))); err != nil || again.Tx != tx {
				w.t.Errorf("%+q is not found as it was paid: %v", twin, err)
			}
			_, err = w.send(orderOf(protocol.Payouts, reading.Text(transfer.CleanReference(twin))))
			if named := w.expectRefusedAs(err, reading.ErrUsed)[0].Payment; named.Tx != tx || named.Spelling != twin {
				w.t.Errorf("the clean form of %+q names %+v", twin, named)
			}
		}
	})
}

// A reorg drops an order that was delivered. The ends of release 0.2.0 cannot refuse it, but must still take new ones.
func TestARepairVoidsSignedOrders(t *testing.T) {
	orders := []Order{
		orderOf(protocol.Deposits, reading.Text("rent")), orderOf(protocol.Payouts, reading.Text("rent")), NumberedBurn(enginetest.Alice.Address(), enginetest.Dollar, transfer.WindowSeries, 1),
	}
	for i, order := range orders {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			goLive(t, audittest.New(t, enginetest.Alice.Address()), func(w *live) {
				source, signed := w.Source(order.Direction), w.sign(enginetest.Alice, order)
				fork := source.Tip().Number
				must.Get(w.Submit(w.ctx, sponsor, signed))
				w.Relay()
				source.Rewind(fork)
				w.Repair()
				w.Resume()

				w.Client = w.newClient()
				_, alone := w.Submit(w.ctx, sponsor, signed)
				for _, err := range []error{alone, w.SubmitBatch(w.ctx, sponsor, []Authorization{signed})[0].Err} {
					if !errors.Is(err, reading.ErrStaleAuthorization) || !errors.Is(err, reading.ErrRefused) {
						w.t.Errorf("an order from before the repair gave %v", err)
					}
				}
				w.expectQueued(order.Direction, 0)
				order.NewSince = time.Unix(int64(max(w.Ashgrove.Tip().Time, w.Brindle.Tip().Time))+1, 0)
				must.Do(w.SubmitBatch(w.ctx, sponsor, []Authorization{w.sign(enginetest.Alice, order)})[0].Err)
				w.expectQueued(order.Direction, enginetest.Dollar)
			})
		})
		t.Run(fmt.Sprint(i, " at 530cbd75"), func(t *testing.T) {
			goLive(t, audittest.NewPrevious(t, enginetest.Alice.Address()), func(w *live) {
				w.Repair()
				w.Resume()
				must.Do(w.SubmitBatch(w.ctx, sponsor, []Authorization{w.sign(enginetest.Alice, order)})[0].Err)
			})
		})
	}
}

func TestAMoveKeepsReferencesAndVoidsSignedOrders(t *testing.T) {
	goLive(t, audittest.New(t, enginetest.Alice.Address()), func(w *live) {
		orders := numbered(protocol.Deposits, "s", 1, 4)
		first, outdated := must.Get(w.send(orders[0])), w.Client
		w.Move()
		w.Client = w.newClient()
		signed := w.sign(enginetest.Alice, orders[2])
		must.Get(w.SendBatch(w.ctx, enginetest.Alice, orders[1:2])) // The successor's file works before the handover.
		w.HandOver(protocol.Brindle, protocol.Ashgrove)

		if _, err := outdated.Send(w.ctx, enginetest.Alice, orders[3]); !errors.Is(err, reading.ErrMoved) || !errors.Is(err, reading.ErrRefused) {
			w.t.Errorf("the old file gave %v", err)
		}
		if _, err := w.Submit(w.ctx, sponsor, signed); !errors.Is(err, reading.ErrStaleAuthorization) || !errors.Is(err, reading.ErrRefused) {
			w.t.Errorf("an order for the old Vault gave %v", err)
		}
		must.Get(w.Submit(w.ctx, sponsor, w.sign(enginetest.Alice, orders[2])))
		must.Get(w.SendBatch(w.ctx, enginetest.Alice, orders[3:])) // It has to approve the new Vault.
		if again := must.Get(w.send(orders[0])); again.Tx != first.Tx || again.OtherBridge != (common.Address{}) {
			w.t.Errorf("a retry gave %+v", again)
		}
		w.expectQueued(protocol.Deposits, 4*enginetest.Dollar)
		if w.Relay(); statusOf(w.t, w.World, protocol.Deposits, 1).Stage != transfer.Minted {
			w.t.Error("a deposit into the old Vault is not followed to its mint")
		}
	})
}

func TestScaleTheLongestSearchForANumberTakesFewRoundTrips(t *testing.T) {
	w := audittest.New(t, enginetest.Alice.Address())
	tx := burnUnchecked(w, reading.Number("s", 0))
	for number := range uint64(100) {
		burnUnchecked(w, reading.Number("s", 1+number))
	}
	for maxRange, most := range map[uint64]int{reading.CommonSpan: 20, 10: 50} {
		provider := &bridgetest.Provider{Client: w.Brindle, Meter: new(bridgetest.Meter), MaxRange: maxRange}
		got := must.Get(clientOf(w, ethrpc.NewQuorum(w.Ashgrove), ethrpc.NewQuorum(provider)).LookUp(t.Context(), protocol.Payouts, enginetest.Alice.Address(), reading.Number("s", 0)))
		if t.Logf("with ranges of %d: %d requests", maxRange, provider.Requests); got.Uses[0].Payment.Tx != tx || provider.Requests > most {
			t.Errorf("it gave %v", got.Uses)
		}
	}
}

// A node keeps the state of 128 blocks, and a tag can be thousands behind.
func TestACancellationOrAnExpiryBecomesFinalWithoutOldState(t *testing.T) {
	w := audittest.NewTagged(t, enginetest.Alice.Address())
	w.Brindle.KeepsStates = 128
	before, asked := w.Brindle.Tip().Number, []reading.Reference{reading.Text("rent"), reading.Number(transfer.WindowSeries, 0)}
	callUnchecked(w, w.Status(protocol.Brindle).Contracts.References, bridge.References.PackCancel([][32]byte{asked[0].Ref()}, common.Hash{}))
	burnUnchecked(w, reading.Number(transfer.WindowSeries, reading.WindowSize))
	for _, later := range []int{1, 300} {
		w.Brindle.Pass(later)
		for final := range uint64(3) {
			w.Brindle.Finalized = before + final
			got, err := inMemory(w).LookUp(t.Context(), protocol.Payouts, enginetest.Alice.Address(), asked...)
			want := []reading.Use{{Reference: asked[0], State: reading.Cancelled, Final: final >= 1}, {Reference: asked[1], State: reading.Expired, Final: final >= 2}}
			if err != nil || !slices.Equal(got.Uses, want) {
				t.Errorf("%d blocks later, with %d of the two final: %#v, %v", later, final, got.Uses, err)
			}
		}
	}
}
