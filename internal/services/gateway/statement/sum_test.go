package statement

import (
	"testing"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/transfer"
)

// A reorg or a catch-up can stamp a release before its burn.
func TestAPayoutThatIsReleasedInAnEarlierPeriodCountsOnce(t *testing.T) {
	one := transfer.Total{Count: 1, Amount: 40}
	payout := store.Entry{Movement: store.Movement{Queue: store.Burns, IsToTreasury: true, Status: payments.Succeeded, SentIn: 15, EndedIn: 5}, Total: one}
	for i, want := range []struct {
		flow           payments.Flow
		paid, received transfer.Total
	}{{received: one}, {flow: payments.Flow{Sent: one, Delivered: one}, paid: one}, {}} {
		opening, closing := transfer.Block{Number: uint64(10 * i)}, transfer.Block{Number: uint64(10*i + 10)}
		s := span{opening: [...]transfer.Block{opening, opening}, closing: [...]transfer.Block{closing, closing}}
		var flow payments.Flow
		var own [2]moved
		if s.book(payout, &own); s.has(payout.Movement) {
			s.count(payout, &flow)
		}
		if paid, received := own[payout.Queue.Source()].paid, own[payout.EndsOn()].received; flow != want.flow || paid != want.paid.Amount || received != want.received.Amount {
			t.Errorf("period %d has %+v, has paid %v and has received %v", i, flow, paid, received)
		}
		if hasLine := s.has(payout.Movement); hasLine != (want.paid == one) {
			t.Errorf("whether period %d has its line: %t", i, hasLine)
		}
	}
}

func TestAFeeIsRevenueOfThePeriodOfItsSendingEvenIfItsOrderIsRefunded(t *testing.T) {
	order := store.Entry{
		Movement: store.Movement{Queue: store.SponsoredDeposits, Status: payments.Refunded, SentIn: 5, EndedIn: 15}, Total: transfer.Total{Count: 1, Amount: 40}, Revenue: 3,
	}
	for i, want := range []moved{{received: 3, revenue: 3}, {}} {
		opening, closing := transfer.Block{Number: uint64(10 * i)}, transfer.Block{Number: uint64(10*i + 10)}
		s := span{opening: [...]transfer.Block{opening, opening}, closing: [...]transfer.Block{closing, closing}}
		var flow payments.Flow
		var own [2]moved
		s.count(order, &flow)
		if s.book(order, &own); flow.Revenue != want.revenue || own != [2]moved{want} {
			t.Errorf("period %d has %+v and %+v", i, flow, own)
		}
	}
}
