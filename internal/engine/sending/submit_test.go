package sending

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func customers(count int) (keys []reading.Key, addresses []common.Address) {
	for i := range count {
		keys = append(keys, evmtest.Key("customer ", i))
		addresses = append(addresses, keys[i].Address())
	}
	return keys, addresses
}

// signBlindly is Authorize without its checks.
func (w *live) signBlindly(key reading.Key, order Order) Authorization {
	a := Authorization{Order: order, From: key.Address(), ValidBefore: 1 << 39, Bridge: w.Deployment.End(order.Direction.Source()).Bridge}
	a.Signature = must.Get(accountOf(key).sign(w.digest(a)))
	return a
}

func TestScaleSignedBurnsOfManyUsersShareATransactionAndItsRequests(t *testing.T) {
	keys, addresses := customers(2 * MaxBatch)
	goLive(t, audittest.New(t), func(w *live) {
		var orders []Authorization
		var total protocol.Amount
		for i, key := range keys {
			amount := []protocol.Amount{1, 2_000, 30_000}[i%3] * enginetest.Dollar
			w.Brindle.SetBalance(w.Deployment.Brindle.Token, addresses[i], uint64(amount))
			orders, total = append(orders, w.signBlindly(key, NumberedBurn(addresses[i], amount, transfer.WindowSeries, 1))), total+amount
		}
		node := w.nodes[protocol.Brindle]
		w.Must(node.Mine(evmtest.Tx{From: enginetest.Admin})) // Until then, the new balances cost less gas to change.
		for _, isRepeat := range []bool{false, true} {
			for i, result := range w.SubmitBatch(w.ctx, sponsor, orders) {
				if result.Err != nil || result.Repeat != isRepeat {
					w.t.Fatalf("order %d gave %+v", i, result)
				}
			}
		}
		w.t.Logf("%d requests at the source, and %d gas for each burn", node.requests, node.lastGas/MaxBatch)
		if len(node.mined) != 2 || node.requests > len(orders)/5 {
			w.t.Errorf("it took %d transactions and %d requests", len(node.mined), node.requests)
		}
		w.expectQueued(protocol.Payouts, total)
		if got := statusOf(w.t, w.World, protocol.Payouts, 1); got.Sender != got.Recipient || got.Numbered != orders[0].Numbered {
			w.t.Errorf("a signed burn's status is %+v", got)
		}
	})
}

func TestOneBadOrderHoldsUpNoOtherAndEachLearnsItsResult(t *testing.T) {
	for _, kind := range []Order{
		NumberedBurn(enginetest.Creditor, enginetest.Dollar, transfer.WindowSeries, 1), Burn(enginetest.Creditor, enginetest.Dollar, "text"), NumberedDeposit(enginetest.Creditor, enginetest.Dollar, "s", 1),
	} {
		t.Run(fmt.Sprint(kind.Direction, " with ", ReferenceOf(kind)), func(t *testing.T) {
			keys, addresses := customers(40)
			goLive(t, audittest.New(t, addresses...), func(w *live) {
				var orders []Authorization
				for _, key := range keys {
					orders = append(orders, w.sign(key, kind))
				}
				source, other := w.Source(kind.Direction), kind
				other.Amount++
				orders[0].Amount++
				orders[1].To = common.Address{}
				orders[2] = must.Get(w.Authorize(w.ctx, keys[2], kind, time.Second))
				source.SetBalance(w.Deployment.End(kind.Direction.Source()).Token, addresses[3], 0)
				must.Get(w.Submit(w.ctx, sponsor, w.sign(keys[4], other)))
				earlier := must.Get(w.Submit(w.ctx, sponsor, orders[5]))
				orders[6] = orders[7]
				orders[8].From = addresses[9] // It is forged, and comes before its victim's own order.

				next, results := source.Tip().Number+1, w.SubmitBatch(w.ctx, sponsor, orders)
				forged := "BadAuthorization"
				if orders[0].Form == Packed { // It names no owner, so the client checks its signature.
					forged = "has not signed it"
				}
				for i, why := range []string{forged, "zero address", "time is up", "has 0 on", "already paid 1.000001"} {
					if err := results[i].Err; !errors.Is(err, reading.ErrRefused) || !strings.Contains(err.Error(), why) {
						w.t.Errorf("order %d gave %v, and not a refusal that says %q", i, err, why)
					}
				}
				if got := results[5]; got.Err != nil || got.Tx != earlier.Tx || !got.Repeat {
					w.t.Errorf("the order that had been paid gave %+v", got)
				}
				for i, got := range results[6:] {
					if 6+i != 8 && (got.Err != nil || got.MinBlock != transfer.MinBlockOn(kind.Direction.Source(), next)) {
						w.t.Errorf("order %d gave %+v, and should be in block %d", 6+i, got, next)
					}
				}
				if results[6].Repeat == results[7].Repeat || !results[8].Repeat && results[8].Err == nil || results[9].Repeat {
					w.t.Errorf("two pairs of equal orders gave %+v", results[6:10])
				}
				w.expectQueued(kind.Direction, 34*enginetest.Dollar+1)
			})
		})
	}
}

// Its signature is public by then, so it may still be paid.
func TestAnOrderThatFailsOnlyInItsBlockIsNotCalledUnsent(t *testing.T) {
	keys, addresses := customers(2)
	goLive(t, audittest.New(t, addresses...), func(w *live) {
		order := NumberedBurn(enginetest.Creditor, enginetest.Dollar, transfer.WindowSeries, 1)
		w.nodes[protocol.Brindle].onSend = func() { w.Brindle.SetBalance(w.Deployment.Brindle.Token, addresses[0], 0) }
		results := w.SubmitBatch(w.ctx, sponsor, []Authorization{w.sign(keys[0], order), w.sign(keys[1], order)})
		if err := results[0].Err; !errors.Is(err, reading.ErrUnconfirmed) || errors.Is(err, reading.ErrRefused) || !strings.Contains(err.Error(), "InsufficientBalance") || results[1].Err != nil {
			w.t.Errorf("it gave %+v", results)
		}
	})
}

// The first account accepts any signature. The others do so only in a simulation, and use up all their gas in a block.
func TestSmartAccountsThatWasteGasStopNoOtherOrderAndCannotDrainTheSponsor(t *testing.T) {
	accounts := []common.Address{{0xc9}, {0xc1}, {0xc2}, {0xc3}, {0xc4}}
	goLive(t, audittest.New(t, accounts...), func(w *live) {
		accept := program.New().Push(0x1626ba7e).Push(224).Op(vm.SHL).Push(0).Op(vm.MSTORE).Return(0, 32).Bytes()
		var orders []Authorization
		for i, account := range accounts {
			code := accept
			if i > 0 {
				code = program.New().Op(vm.GASPRICE, vm.ISZERO).Push(6).Op(vm.JUMPI, vm.INVALID, vm.JUMPDEST).Append(accept).Bytes()
			}
			w.Must(w.Brindle.Mine(evmtest.Tx{Effect: func(s *state.StateDB) { s.SetCode(account, code, 0) }}))
			orders = append(orders, w.sign(SmartAccount{Account: account, Key: enginetest.Alice}, NumberedBurn(enginetest.Creditor, enginetest.Dollar, transfer.WindowSeries, 1)))
		}
		for i, result := range w.SubmitBatch(w.ctx, sponsor, orders) {
			if i == 0 && result.Err != nil || i > 0 && !errors.Is(result.Err, reading.ErrFailingAuthorization) {
				w.t.Errorf("order %d gave %+v", i, result)
			}
		}
		if sent := len(w.nodes[protocol.Brindle].mined); sent > maxSponsoredFailures {
			w.t.Errorf("the sponsor paid for %d transactions", sent)
		}
	})
}

func TestADepositAndABurnWithOneReferenceAreNotCopies(t *testing.T) {
	keys, addresses := customers(1)
	goLive(t, audittest.New(t, addresses...), func(w *live) {
		w.Brindle.SetBalance(w.Deployment.Brindle.Token, addresses[0], uint64(enginetest.Dollar))
		var orders []Authorization
		for _, order := range []Order{Deposit(enginetest.Creditor, enginetest.Dollar, "order 1"), Burn(enginetest.Creditor, enginetest.Dollar, "order 1")} {
			orders = append(orders, must.Get(w.Authorize(w.ctx, keys[0], order, time.Hour)))
		}
		for i, result := range w.SubmitBatch(w.ctx, sponsor, orders) {
			if result.Err != nil || result.Repeat {
				w.t.Errorf("order %d gave %+v", i, result)
			}
		}
	})
}

func TestSignedDepositsAreJudgedAgainstTheCapsTogether(t *testing.T) {
	keys, addresses := customers(1)
	world := audittest.New(t, addresses...)
	caps := protocol.CapLimits{Daily: 500_000 * enginetest.Dollar, Burst: 1 << 50, Refill: time.Hour}
	world.Must(world.Govern(protocol.Deposits, bridge.Inbox.PackLowerCaps(bridge.PackCaps(caps))))
	goLive(t, world, func(w *live) {
		orders := []Authorization{w.signBlindly(sponsor, Deposit(enginetest.Creditor, 200_000*enginetest.Dollar, "forged"))}
		orders[0].From = addresses[0]
		for i := range maxSponsored + 10 {
			orders = append(orders, must.Get(w.Authorize(w.ctx, keys[0], Deposit(enginetest.Creditor, 14_000*enginetest.Dollar, fmt.Sprint("order ", i)), time.Hour)))
		}
		for i, result := range w.SubmitBatch(w.ctx, sponsor, orders)[1:] {
			if result.Err != nil && (!errors.Is(result.Err, reading.ErrRefused) || !strings.Contains(result.Err.Error(), "caps would hold")) {
				w.t.Errorf("order %d gave %v", i, result.Err)
			}
		}
		w.expectQueued(protocol.Deposits, 32*14_000*enginetest.Dollar) // A tenth of the cap is kept for smaller ones.
	})
}

func TestSponsoredOrdersPayALedgersChargeForData(t *testing.T) {
	keys, addresses := customers(3)
	goLive(t, audittest.New(t, addresses...), func(w *live) {
		node, sponsoring := w.nodes[protocol.Brindle], w.NewSponsor(sponsor, protocol.Payouts)
		// carry sends an order as a gateway does, and returns the reasons that it was passed over for.
		carry := func(a Authorization, onPassedOver func()) (reasons []error) {
			batches, height, err := sponsoring.Judge(w.ctx, []*Offer{sponsoring.Offer(1, a, false)}, nil)
			must.NoError(w.t, err)
			done := make(chan struct{})
			sponsoring.Carry(w.ctx, batches[0], height, Reports{Trouble: func(error) {}, Done: func() { close(done) }, PassedOver: func(_ int64, why error) {
				if why != nil {
					reasons = append(reasons, why)
					onPassedOver()
				}
			}})
			select {
			case <-done:
			case <-w.ctx.Done():
				w.t.Fatalf("%s is unpaid: %v", ReferenceOf(a.Order), reasons)
			}
			return reasons
		}
		node.perByte = 8_000
		for i, order := range []Order{Burn(enginetest.Creditor, enginetest.Dollar, "text"), NumberedBurn(enginetest.Creditor, enginetest.Dollar, transfer.WindowSeries, 1)} {
			if reasons := carry(w.sign(keys[i], order), func() {}); len(reasons) > 0 || len(node.mined) != i+1 {
				w.t.Errorf("%s took until transaction %d: %v", ReferenceOf(order), len(node.mined), reasons)
			}
		}
		node.hidden = node.perByte
		reasons := carry(w.sign(keys[2], Burn(enginetest.Creditor, enginetest.Dollar, "text")), func() { defer node.serve()(); node.hidden = 0 })
		if len(reasons) != 1 || !errors.Is(reasons[0], errBatchReverts) {
			w.t.Errorf("a charge that no estimate showed was put down to %v", reasons)
		}
		w.expectQueued(protocol.Payouts, 3*enginetest.Dollar)
	})
}
