package sending

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// underEachFork runs a test on a new bridge, whose lanes have never been used, with the bridge's own token and with an issuer's.
func underEachFork(t *testing.T, test func(*live)) {
	for _, fork := range []string{"Osaka", "Amsterdam"} {
		run := func(w *live) {
			for _, node := range w.nodes {
				if fork == "Amsterdam" {
					node.Rules.AmsterdamTime = new(node.Tip().Time + 1)
				}
				node.Pass(1)
			}
			test(w)
		}
		t.Run(fork, func(t *testing.T) { goLive(t, audittest.New(t, enginetest.Alice.Address()), run) })
		t.Run(fork+" with an issuer's token", func(t *testing.T) { withIssuersToken(t, func(w *live, _ audittest.Fiat) { run(w) }) })
	}
}

// expectWithin checks the last transaction that a ledger has run.
func (w *live) expectWithin(side protocol.Side, what string, work tariff.Work) {
	w.t.Helper()
	node := w.nodes[side]
	most := max(tariff.At(node.Tip().Header).Of(work), tariff.At(node.Tip().Header).Floor(uint64(len(node.mined[len(node.mined)-1].Data()))))
	if w.t.Logf("%s: %d of %d", what, node.lastPeak, most); node.lastPeak > most {
		w.t.Errorf("%s took %d gas, and at most %d was expected", what, node.lastPeak, most)
	}
}

func stranger(kind string, i int) common.Address {
	return common.BytesToAddress(crypto.Keccak256(fmt.Append(nil, kind, i)))
}

func TestTheTariffCoversASendersOwnBatches(t *testing.T) {
	underEachFork(t, func(w *live) {
		for _, direction := range protocol.Directions {
			kinds := map[string]func(*Order, int){
				"texts":     func(*Order, int) {},
				"rows":      func(o *Order, _ int) { o.IsRow = true },
				"fast rows": func(o *Order, _ int) { o.IsRow, o.Fast = true, direction == protocol.Deposits },
				"numbers":   func(o *Order, i int) { o.Reference, o.Numbered = "", reading.Number("n", uint64(i)).Numbered },
				"scattered": func(o *Order, i int) { o.Reference, o.Numbered = "", reading.Number("s", uint64(1e6-1_000*i)).Numbered },
			}
			for kind, adjust := range kinds {
				for _, span := range [][2]int{{0, 1}, {1, 61}} {
					var orders []Order
					for i := span[0]; i < span[1]; i++ {
						orders = append(orders, Order{Direction: direction, To: stranger(kind, i), Amount: enginetest.Dollar, Reference: fmt.Sprint(kind, i)})
						adjust(&orders[len(orders)-1], i)
					}
					must.Get(w.SendBatch(w.ctx, enginetest.Alice, orders))
					most, spare := workOf(orders[0], batchOf(orders...).Groups)
					if kind != "scattered" && kind != "numbers" {
						spare = tariff.Work{}
					}
					w.expectWithin(direction.Source(), fmt.Sprint(len(orders), " ", direction, " with ", kind), most.Plus(spare, tariff.Batch))
				}
			}
		}
	})
}

func TestAnEstimateCoversWhatItsBatchesTake(t *testing.T) {
	underEachFork(t, func(w *live) {
		rows, amounts := make([]Order, 60), slices.Repeat([]protocol.Amount{enginetest.Dollar}, 60)
		for i := range rows {
			rows[i] = Order{Direction: protocol.Deposits, To: bob, Amount: amounts[i], Reference: fmt.Sprint(i), IsRow: true}
		}
		const price = 2 // The base fee and the tip are a wei each.
		expected := must.Get(w.EstimateLike(w.ctx, rows[0], amounts)).GasWei.Uint64() / price
		must.Get(w.SendBatch(w.ctx, enginetest.Alice, rows))
		if took := w.nodes[protocol.Ashgrove].lastGas; took > expected || took < expected/4*3 {
			w.t.Errorf("they took %d gas, and %d was expected", took, expected)
		}
	})
}

func TestTheTariffCoversLinkedBatches(t *testing.T) {
	underEachFork(t, func(w *live) {
		end := reading.LinkHash{}
		for kind, stride := range map[string]uint64{"instant": 1, "gaps": 2} {
			batch := LinkedBatch{Link: reading.NewLink(end), Instant: kind == "instant"}
			for i := range uint64(80) {
				batch.Orders = append(batch.Orders, LinkedOrder{To: stranger(kind, int(i)), Amount: enginetest.Dollar, Ref: reading.Number(kind, stride*i).Ref()})
			}
			ctx, settle := context.WithCancel(w.ctx)
			chain, unpaid := w.NewChain(enginetest.Alice, protocol.Brindle, end), 1
			w.Must(chain.Add(batch, func(left []int) { unpaid = len(left); settle() }))
			if chain.Run(ctx); unpaid > 0 {
				w.t.Fatalf("%d %s orders are unpaid: %v", unpaid, kind, chain.Trouble())
			}
			settle()
			end = chain.End()
			groups, _ := taggedGroupsOf(protocol.LaneLimits{protocol.MaxAmount}, batch.Orders)
			w.expectWithin(protocol.Brindle, kind, batch.workOf(batch.Orders[0]).Times(80).Plus(workOfGaps(groups), tariff.Batch))
		}
	})
}

func TestTheTariffCoversAFirstPause(t *testing.T) {
	underEachFork(t, func(w *live) {
		for side, node := range w.nodes {
			w.Must(node.Mine(evmtest.Tx{From: audittest.Admin, To: w.InService(protocol.Side(side)), Data: bridge.Endpoint.PackPause()}))
			if took := node.Tip().PeakGas; took > tariff.Pause*3/4 {
				w.t.Errorf("it took %d gas", took)
			}
		}
	})
}

// No estimate vouches for these calls. An order that runs out of gas is passed over, and the call succeeds.
func TestSignedOrdersAreMadeByTheirFirstTransaction(t *testing.T) {
	keys, addresses := customers(40)
	underEachFork(t, func(w *live) {
		for _, address := range addresses {
			w.Must(w.Ashgrove.Mine(evmtest.Tx{From: audittest.Admin, To: w.Deployment.Ashgrove.Token, Data: audittest.Dollar.PackMint(address, reading.BigOf(1e12))}))
			w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Recipient: address, Amount: 20 * enginetest.Dollar, Detail: 1 << 39}))
			if w.Deployment.Brindle.Token != w.Deployment.Brindle.Custodian {
				w.approveMint(address)
			}
		}
		withFee := func(o Order) Order {
			o.Fee, o.FeeTo = 1, stranger(fmt.Sprint(o), 0)
			return o
		}
		fast := withFee(NumberedDeposit(bob, 2_000*enginetest.Dollar, "far", 1<<30))
		fast.Fast = true
		for _, kind := range []Order{
			fast, withFee(Deposit(bob, enginetest.Dollar, "text")), Deposit(bob, 30_000*enginetest.Dollar, "plain"), withFee(Burn(bob, enginetest.Dollar, "text")),
			NumberedBurn(bob, enginetest.Dollar, transfer.WindowSeries, 1), withFee(NumberedBurn(bob, enginetest.Dollar, transfer.WindowSeries, 2)),
		} {
			var signed []Authorization
			for _, key := range keys {
				signed = append(signed, w.sign(key, kind))
			}
			node, one := w.nodes[kind.Direction.Source()], w.newSubmitted(signed[0], true)
			before := len(node.mined)
			for _, part := range [][]Authorization{signed[:1], signed[1:]} {
				for _, result := range w.SubmitBatch(w.ctx, sponsor, part) {
					must.NoError(w.t, result.Err)
				}
				if one.compact != nil {
					work := one.compactWork(w.Deployment.Brindle.Token == w.Deployment.Brindle.Custodian)
					w.expectWithin(protocol.Brindle, fmt.Sprint(len(part), " compact burns"), work.Times(uint64(len(part))).Plus(tariff.AroundBurns))
				} else if len(part) == 1 {
					w.expectWithin(kind.Direction.Source(), fmt.Sprint(kind.Direction, " with ", ReferenceOf(kind)), tariff.Order)
				}
			}
			most := one.mostInCall(must.Get(w.Client.Source(kind.Direction).LookAnyway(w.ctx)))
			if took, want := len(node.mined)-before, 1+(len(signed)-2)/most+1; took != want {
				w.t.Errorf("%+v took %d transactions, and not %d", kind, took, want)
			}
		}
	})
}
