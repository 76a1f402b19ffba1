package sending

import (
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// numbered returns orders of a dollar with consecutive numbers, each to another recipient.
func numbered(direction protocol.Direction, series string, first, count uint64) (orders []Order) {
	for number := first; number < first+count; number++ {
		order := orderOf(direction, reading.Number(series, number))
		order.To = common.BigToAddress(reading.BigOf(1<<40 + number - first))
		orders = append(orders, order)
	}
	return orders
}

// requestsToSend counts the requests to both ledgers up to and including the one that sends a payment.
func (w *live) requestsToSend(direction protocol.Direction, pay func() (Sent, error)) (requests int) {
	w.t.Helper()
	all := func() int { return w.nodes[0].requests + w.nodes[1].requests }
	before := all()
	w.nodes[direction.Source()].onSend = func() { requests = all() - before }
	if _, err := pay(); err != nil || requests == 0 {
		w.t.Fatalf("nothing was sent: %v", err)
	}
	return requests
}

func TestScaleTheTenThousandthBatchCostsWhatTheFirstDid(t *testing.T) {
	const size = 10
	for _, direction := range protocol.Directions {
		t.Run(string(direction), func(t *testing.T) {
			goLive(t, audittest.New(t, enginetest.Alice.Address()), func(w *live) {
				node, end := w.nodes[direction.Source()], w.InService(direction.Source())
				batch := func(i uint64) []Order { return numbered(direction, "payroll", i*size, size) }
				cost := func(i uint64) (toSend, inAll int, gas uint64) {
					before := node.requests
					toSend = w.requestsToSend(direction, func() (Sent, error) { return w.newClient().SendBatch(w.ctx, enginetest.Alice, batch(i)) })
					return toSend, node.requests - before, node.lastGas
				}
				toSend, inAll, first := cost(0)
				_, _, second := cost(1) // The first also filled storage that was empty.
				for i := uint64(2); i < 9_999; i++ {
					data := bridge.Minter.PackBurnMany(common.Big1, batchOf(batch(i)...))
					if direction == protocol.Deposits {
						data = bridge.Endpoint.PackDepositMany(0, batchOf(batch(i)...))
					}
					if node.Submit(evmtest.Tx{From: enginetest.Alice.Address(), To: end, Data: data}); i%50 == 48 {
						node.Pass(1)
					}
				}
				lastToSend, lastInAll, last := cost(9_999)
				w.t.Logf("requests until sent: %d and %d; at the source in all: %d and %d; gas: %d, %d and %d", toSend, lastToSend, inAll, lastInAll, first, second, last)
				if toSend > mostRequests || lastToSend != toSend || lastInAll > inAll || last > first || last > second+100 {
					w.t.Error("the last batch cost more")
				}
				if single := w.requestsToSend(direction, func() (Sent, error) { return w.send(orderOf(direction, reading.Text("rent"))) }); single > mostRequests {
					w.t.Errorf("a payment after them took %d requests", single)
				}
				before := node.requests
				if again := must.Get(w.SendBatch(w.ctx, enginetest.Alice, batch(0))); !again.Repeat || node.requests-before > 30 {
					w.t.Errorf("a retry of the first gave %+v, in %d requests", again, node.requests-before)
				}
				w.expectQueued(direction, (10_000*size+1)*enginetest.Dollar)
			})
		})
	}
}

// Each is estimated before any of the others is in a block. None may revert, whichever of them get in first.
func TestManyBatchesOfOneAccountGoInOneBlockInAnyOrder(t *testing.T) {
	for _, allowed := range []int64{1 << 60, 0} {
		t.Run(fmt.Sprint("an allowance of ", allowed), func(t *testing.T) {
			goLive(t, audittest.New(t, enginetest.Alice.Address()), func(w *live) {
				const batches, size = 40, 300
				end, node := w.Deployment.Ashgrove, w.nodes[protocol.Ashgrove]
				w.Must(node.Mine(evmtest.Tx{From: enginetest.Alice.Address(), To: end.Token, Data: reading.Token.PackApprove(end.Bridge, big.NewInt(allowed))}))
				before := node.Tip().Number
				var calls errgroup.Group
				for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(batches) {
					calls.Go(func() error {
						_, err := w.SendBatch(w.ctx, enginetest.Alice, numbered(protocol.Deposits, "payroll", uint64(i)*size, size))
						return err
					})
				}
				must.NoError(w.t, calls.Wait())
				payments, blocks := 0, node.Tip().Number-before
				for _, tx := range node.mined {
					if *tx.To() == end.Bridge {
						payments++
					}
				}
				if payments != batches || allowed > 0 && blocks > 1 || blocks > 4 || len(node.mined) > batches+3 {
					w.t.Errorf("%d transactions, of which %d are batches, took %d blocks", len(node.mined), payments, blocks)
				}
				w.expectQueued(protocol.Deposits, batches*size*enginetest.Dollar)
			})
		})
	}
}

func TestTheDearestBatchesFitATransactionOrAreRefused(t *testing.T) {
	goLive(t, audittest.New(t, enginetest.Alice.Address()), func(w *live) {
		must.Get(w.send(NumberedDeposit(enginetest.Creditor, enginetest.Dollar, "scattered", 1<<40)))
		var texts, scattered []Order
		for i := range uint64(MaxBatch) {
			texts = append(texts, Deposit(common.MaxAddress, []protocol.Amount{1, 2_000, 30_000}[i/5%3]*enginetest.Dollar, fmt.Sprint(i)))
			scattered = append(scattered, NumberedDeposit(common.MaxAddress, enginetest.Dollar, "scattered", 1_000*i))
		}
		for name, orders := range map[string][]Order{"texts": texts, "scattered": scattered[:tariff.At(ethrpc.Header{}).Count(tariff.RunOfNumbers.Plus(tariff.Payment), tariff.Batch)]} {
			must.Get(w.SendBatch(w.ctx, enginetest.Alice, orders))
			estimated, spare := workOf(Order{}, batchOf(orders...).Groups)
			most := estimated.Plus(spare).Osaka
			if used := w.nodes[protocol.Ashgrove].lastGas; used > most {
				w.t.Errorf("%d %s took %d gas, and at most %d was expected", len(orders), name, used, most)
			}
		}
		if _, err := w.SendBatch(w.ctx, enginetest.Alice, scattered[250:]); !errors.Is(err, reading.ErrRefused) || !strings.Contains(err.Error(), "250 runs") {
			w.t.Errorf("too many runs gave %v", err)
		}
		var unwanted []reading.Reference
		for _, order := range scattered[MaxBatch-MaxCancel:] {
			unwanted = append(unwanted, ReferenceOf(order))
		}
		must.Get(w.Cancel(w.ctx, enginetest.Alice, protocol.Deposits, unwanted...))
	})
}

func TestABatchNamesTheOrderThatHoldsItUp(t *testing.T) {
	goLive(t, audittest.New(t, enginetest.Alice.Address()), func(w *live) {
		orders := numbered(protocol.Deposits, "s", 0, MaxBatch)
		w.Must(w.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(orders[400].To, true)))
		orders[450].To, orders[499].Amount = common.Address{}, 0
		for _, want := range []uint64{450, 400, 499} {
			_, err := w.SendBatch(w.ctx, enginetest.Alice, orders)
			bad, isNamed := errors.AsType[*OrderError](err)
			if !isNamed || !errors.Is(err, reading.ErrRefused) || orders[bad.Index].Numbered.Number != want {
				w.t.Fatalf("want a refusal of number %d, got %v", want, err)
			}
			orders = slices.Delete(orders, bad.Index, bad.Index+1)
		}
		must.Get(w.SendBatch(w.ctx, enginetest.Alice, orders))
		w.expectQueued(protocol.Deposits, (MaxBatch-3)*enginetest.Dollar)
	})
}

func TestInvalidBatchesAndDeadEndsAreRefusedUnsent(t *testing.T) {
	goLive(t, audittest.New(t, enginetest.Alice.Address()), func(w *live) {
		both := Deposit(enginetest.Creditor, enginetest.Dollar, "r")
		both.Numbered = reading.Number("s", 1).Numbered
		for _, c := range []struct {
			why   string
			order Order
		}{
			{"not both", both}, {"not a series", NumberedDeposit(enginetest.Creditor, enginetest.Dollar, "", 1)},
			{"twice", NumberedDeposit(enginetest.Creditor, enginetest.Dollar, "0x73"+strings.Repeat("00", 17), 1)},
			{"nobody could spend", Deposit(w.Deployment.Ashgrove.Custodian, enginetest.Dollar, "r")},
			{"nobody could spend", Deposit(w.Deployment.Brindle.Inbox, enginetest.Dollar, "r")},
			{"nobody could spend", Deposit(w.World.Status(protocol.Brindle).Contracts.References, enginetest.Dollar, "r")},
		} {
			_, err := w.SendBatch(w.ctx, enginetest.Alice, []Order{NumberedDeposit(enginetest.Creditor, enginetest.Dollar, "s", 1), c.order})
			if !errors.Is(err, reading.ErrRefused) || !strings.Contains(err.Error(), c.why) {
				w.t.Errorf("want a refusal that says %q, got %v", c.why, err)
			}
		}
	})
}

func TestABatchOfTextsKeepsItsOrderAndTakesItsShortestLifetime(t *testing.T) {
	goLive(t, audittest.New(t, enginetest.Alice.Address()), func(w *live) {
		var orders []Order
		for i, dollars := range []protocol.Amount{1, 2_000, 2, 30_000, 2_001, 3} {
			orders = append(orders, Deposit(enginetest.Creditor, dollars*enginetest.Dollar, fmt.Sprint(i)))
		}
		expect := func(orders []Order, lifetime time.Duration) {
			sent := must.Get(w.SendBatch(w.ctx, enginetest.Alice, orders))
			block := must.Get(w.Ashgrove.HeaderByNumber(w.ctx, sent.MinBlock[protocol.Ashgrove]))
			got := sentIn(w.t, w.World, protocol.Deposits, sent.Tx)
			if !slices.EqualFunc(got, orders, func(t transfer.Transfer, o Order) bool {
				return t.Ref == o.Ref() && t.Deadline.Equal(time.Unix(int64(block.Time), 0).Add(lifetime))
			}) {
				w.t.Errorf("its transfers are %+v", got)
			}
		}
		expect(orders[:3], transfer.DefaultLifetime)
		orders[3].Lifetime, orders[4].Lifetime = 2*time.Hour, 20*time.Minute
		expect(orders[3:], 20*time.Minute)
	})
}

// A new connection also asks each node for its chain's ID.
const mostRequests = 17 - len(protocol.Sides)

func TestAPaymentTakesFewRequestsUnderAFinalityTag(t *testing.T) {
	goLive(t, audittest.NewTagged(t, enginetest.Alice.Address()), func(w *live) {
		for _, direction := range protocol.Directions {
			single := w.requestsToSend(direction, func() (Sent, error) {
				return w.newClient().Send(w.ctx, enginetest.Alice, orderOf(direction, reading.Text("a")))
			})
			batch := func(size uint64) int {
				orders := numbered(direction, fmt.Sprint(size), 0, size)
				return w.requestsToSend(direction, func() (Sent, error) { return w.newClient().SendBatch(w.ctx, enginetest.Alice, orders) })
			}
			small, large := batch(80), batch(MaxBatch)
			w.t.Logf("%s: %d requests alone, %d for 80 and %d for 500", direction, single, small, large)
			if max(single, small) > mostRequests || large > mostRequests+5 {
				w.t.Error("that is too many")
			}
		}
	})
}
