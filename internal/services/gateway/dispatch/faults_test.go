package dispatch_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

var seeds = flag.Uint64("seeds", 2, "how many seeds TestEveryPaymentIsPaidOnceThroughFaults plays")

// The seed fixes the requests and the faults, but not the order in which goroutines run.
func TestEveryPaymentIsPaidOnceThroughFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				s := &storm{world: w, random: rand.New(rand.NewPCG(seed, 0)), replicas: []*replica{w.start("a"), w.start("b")}}
				for step := range 60 {
					if s.request(); step%4 == 3 {
						s.strike()
					}
					time.Sleep(time.Duration(s.random.IntN(2_000)) * time.Millisecond)
				}
				s.judge()
			})
		})
	}
}

// storm makes payments of every queue, each to a recipient of its own, while replicas and ledgers fail.
type storm struct {
	*world
	random          *rand.Rand
	replicas        []*replica
	number          uint64 // the last in Alice's window
	payees          int
	kept, cancelled []store.ID
	withheld        []withheldOrder
}

type withheldOrder struct {
	client.Authorization
	id store.ID
}

func (s *storm) payee() (common.Address, protocol.Amount) {
	s.payees++
	return common.BytesToAddress(fmt.Append(nil, "payee ", s.payees)), []protocol.Amount{1, 20, 300, 2_000, 30_000}[s.random.IntN(5)] * dollar
}

func (s *storm) request() {
	to, amount := s.payee()
	requests := []payments.Request{[]payments.Request{
		{Direction: protocol.Deposits, Recipient: to, Amount: amount},
		{Direction: protocol.Deposits, Recipient: to, Amount: amount, LedgerReference: to.Hex()},
		{Direction: protocol.Deposits, Recipient: to, Amount: amount, Speed: payments.Instant},
		{Direction: protocol.Payouts, Recipient: to, Amount: amount},
		s.signed(bob, client.Deposit(to, amount, to.Hex()), time.Hour),
		s.signed(bob, client.Burn(to, amount, to.Hex()), time.Hour),
	}[s.random.IntN(6)]}
	for range 6 {
		s.number++
		to, amount := s.payee()
		requests = append(requests, s.signed(alice, client.NumberedBurn(to, amount, transfer.WindowSeries, s.number), time.Hour))
	}
	for i, id := range s.accept(requests...) {
		if s.random.IntN(20) == 0 {
			time.Sleep(time.Duration(s.random.IntN(600)) * time.Millisecond)
			if _, err := s.db.Cancel(s.Context(), id); err == nil {
				if s.cancelled = append(s.cancelled, id); requests[i].Order != nil {
					s.withheld = append(s.withheld, withheldOrder{*requests[i].Order, id})
				}
				continue
			}
		}
		s.kept = append(s.kept, id)
	}
}

func (s *storm) strike() {
	victim, duration := 0, time.Duration(1+s.random.IntN(10))*time.Second
	if s.replicas[1].IsLeader() {
		victim = 1
	}
	switch fault := s.random.IntN(5); fault {
	case 0, 1:
		s.Reorg(protocol.Side(fault), 2, s.random)
	case 2:
		s.replicas[victim].Cut(duration)
	case 3:
		s.replicas[victim].Stall(duration)
	case 4:
		s.replicas[victim].kill()
		s.replicas[victim] = s.start(fmt.Sprint("after ", s.payees))
	}
}

func (s *storm) judge() {
	s.succeed(s.kept...)
	var crossed []store.ID
	for _, id := range s.kept {
		p := s.get(id)
		if s.expectBalance(p, p.Amount); p.Speed != payments.Instant {
			crossed = append(crossed, id)
		}
	}
	s.endWithheld()
	for _, id := range s.cancelled {
		var within time.Duration
		if s.get(id).Sponsored {
			within = 2 * time.Minute
		}
		s.expectBalance(s.await(within, payments.Cancelled, "", id), 0)
	}
	if sent := len(s.Outbox(protocol.Deposits)) + len(s.Outbox(protocol.Payouts)); sent != len(crossed) {
		s.Errorf("the ledgers have %d transfers for %d payments", sent, len(crossed))
	}
	s.expectTrue(crossed)
	if open := must.Get(s.db.OpenBatches(s.Context(), 0, 1)); len(open) > 0 {
		s.Errorf("batch %d is still open", open[0].Number)
	}
}

// endWithheld has a stranger submit each order that is already called cancelled, which must pay nothing. Customers revoke the others.
func (s *storm) endWithheld() {
	c, _ := s.Connect()
	defer c.Close()
	var open []withheldOrder
	for _, order := range s.withheld {
		if s.get(order.id).Status != payments.Cancelled {
			open = append(open, order)
		} else if result := c.SubmitBatch(s.Context(), carol, []client.Authorization{order.Authorization})[0]; result.Err == nil {
			s.Errorf("%s was called cancelled, and a stranger has had it paid", order.id)
		}
	}
	for _, order := range open {
		s.revoke(map[common.Address]keys.Key{alice.Address(): alice, bob.Address(): bob}[order.From], order.Direction, client.ReferenceOf(order.Order))
	}
}

func (s *storm) expectBalance(p payments.Payment, want protocol.Amount) {
	s.With(func(world *audittest.World) {
		ledger, token := world.Source(p.Direction.Reverse()), s.Deployment.End(p.Direction.Destination()).Token
		word := must.Get(ledger.Call(s.Context(), ethereum.CallMsg{To: &token, Data: audittest.Dollar.PackBalanceOf(p.Recipient)}, ledger.Tip().Hash))
		if got := protocol.Amount(common.Hash(word).Big().Uint64()); got != want {
			s.Errorf("the recipient has %s, and not %s, after %+v", got, want, p)
		}
	})
}
