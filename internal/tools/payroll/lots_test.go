package payroll

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/protocol"
)

var filler = gatewaytest.Treasury.Address()

func (o *office) expectReceived(recipient string, least, most protocol.Amount) {
	o.t.Helper()
	time.Sleep(10 * gatewaytest.AshgroveBlockTime)
	if got := o.Tokens(protocol.Brindle, common.HexToAddress(recipient)); got < least || got > most {
		o.t.Errorf("the recipient has %s, and not %s", got, least)
	}
}

// The ledger takes other sizes of batch after the reorg than before it, and each seed loses other transactions.
func TestAFastPayrollRepaysItsFillerWhicheverBatchesAReorgDrops(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inOffice(t, func(o *office) {
				random := rand.New(rand.NewPCG(seed, 0))
				rows, count, due := "", 260+random.IntN(100), protocol.Amount(0)
				for i := range count {
					dollars := []int{5, 6, 2_000}[random.IntN(3)]
					rows, due = rows+fmt.Sprintf("ANA,%d,wage %d\n", dollars, i), due+protocol.Amount(dollars)*dollar
				}
				capital := o.Tokens(protocol.Brindle, filler)
				o.Fast = true
				o.LimitGas(protocol.Ashgrove, 9_000_000)
				finish := o.start(rows)
				o.awaitSent(count)
				o.Fill(filler, o.Lots()...)
				time.Sleep(gatewaytest.AshgroveBlockTime / 2) // The run sees them sent.
				o.LimitGas(protocol.Ashgrove, []uint64{0, 7_000_000}[seed%2])
				o.Reorg(protocol.Ashgrove, 2, random)
				finish()
				o.expectReceived(ana, due, due)
				if left := o.Tokens(protocol.Brindle, filler); left <= capital {
					t.Errorf("the filler has lost %s", capital-left)
				}
				if kept, _ := os.ReadDir(o.Archive + "/lots"); len(kept) > 0 {
					t.Errorf("the archive keeps %d lots that are final", len(kept))
				}
			})
		})
	}
}

// dropped has a fast run killed once its rows are in a block, which a reorg then drops. It returns the call that fills them.
func (o *office) dropped(rows string) (fill func()) {
	o.Fast = true
	ctx, kill := context.WithCancel(o.ctx)
	run, ended := must.Get(o.plan(rows)), make(chan error)
	go func() { ended <- run.Pay(ctx) }()
	o.awaitSent(strings.Count(rows, "\n"))
	kill()
	if err := <-ended; err == nil {
		o.t.Fatal("the run has ended before it was killed")
	}
	lots := o.Lots()
	o.Drop(protocol.Ashgrove, 1)
	return func() { o.Fill(filler, lots...) }
}

const droppedRows = "ANA,5,a\nBEN,6,b\n"

func TestALaterRunSendsADroppedLotAsItWas(t *testing.T) {
	inOffice(t, func(o *office) {
		o.dropped(droppedRows)()
		o.pay("BEN,4,c\n" + droppedRows)
		o.expectReceived(ana, 5*dollar, 5*dollar)
	})
}

func TestRowsOfADroppedLotThatCannotGoAgainWaitForTheDestination(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*office) string{
		"at the standard speed": func(o *office) string { o.Fast = false; return droppedRows },
		"through a gateway": func(o *office) string {
			must.Get(o.Bridge.Cancel(o.ctx, clerk, protocol.Deposits, client.Text("a"), client.Text("b")))
			o.named, o.earlier = nil, []common.Address{clerk.Address()}
			o.useGateway(100)
			return droppedRows
		},
		"with a row cancelled": func(o *office) string {
			must.Get(o.Bridge.Cancel(o.ctx, clerk, protocol.Deposits, client.Text("b")))
			return droppedRows
		},
	} {
		t.Run(name+", filled late", func(t *testing.T) {
			inOffice(t, func(o *office) {
				fill := o.dropped(droppedRows)
				finish := o.start(change(o))
				time.Sleep(5 * time.Second)
				fill()
				finish(Pending, Pending)
				o.expectSent(0)
				if results := string(must.Get(os.ReadFile(ResultsPath(o.Path)))); strings.Count(results, "a filler has paid its recipient") != 2 {
					t.Errorf("the results are\n%s", results)
				}
			})
		})
	}
	t.Run("never filled", func(t *testing.T) {
		inOffice(t, func(o *office) {
			o.dropped(droppedRows)
			o.Fast = false
			o.pay(droppedRows)
			o.expectReceived(ana, 5*dollar, 5*dollar)
		})
	})
}

func TestAFastPayrollCutsLotsThatNoBlockHolds(t *testing.T) {
	inOffice(t, func(o *office) {
		var rows string
		for i := range 100 {
			rows += fmt.Sprintf("ANA,5,wage %d\n", i)
		}
		o.dropped(rows)
		o.LimitGas(protocol.Ashgrove, 2_000_000)
		o.pay(rows)
		o.expectSent(100)
	})
}
