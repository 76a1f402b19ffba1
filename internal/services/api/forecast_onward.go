package api

import (
	"cmp"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// foresee gives an onward burn that has not ended its expected time, or says why its second route will not take it.
// It does neither while that route's index is behind.
func (p *presenter) foresee(t *index.Transfer, shown *Transfer) {
	second, gap := p.secondRoute(t.Onward.ChainID), p.store.History(protocol.Ashgrove).BlockTime()
	switch leg := t.Onward.Deposit; {
	case t.Reason == transfer.ForReturn:
		shown.ExpectedAt = p.unlessOverdue(t.Onward.ForwardBy.Add(2 * gap)) // One block shows that the hour is over, and the next returns it.
	case second == nil || t.Reason == transfer.ForRoute:
	case leg != nil:
		shown.ExpectedAt = second.delivery(cmp.Or(leg.Refund, leg))
		shown.Onward.Deposit.ExpectedAt = shown.ExpectedAt
	default:
		amount, heldAt := *cmp.Or(t.PaidOut, &t.Amount), p.delivery(&t.Transfer)
		if t.Destination != nil {
			heldAt = t.Destination.Time
		}
		if shown.Onward.Obstacle = second.obstacleTo(t.Recipient, amount); shown.Onward.Obstacle == "" && !heldAt.IsZero() && !t.IsLate {
			shown.ExpectedAt = p.unlessOverdue(second.forecastOf(protocol.Deposits).sentAt(heldAt.Add(gap), amount))
		}
	}
}

// secondRoute returns a presenter of the route to a ledger, or nil if the replica has no current index of one.
func (p *presenter) secondRoute(chainID uint64) *presenter {
	second, isKnown := p.seconds[chainID]
	if isKnown {
		return second
	}
	route, _ := p.routes.network.RouteTo(chainID)
	if s := p.routes.servers[route.Name]; s != nil {
		if tips, err := s.freshTips(); err == nil {
			second = s.newPresenter(tips)
		}
	}
	p.seconds[chainID] = second
	return second
}

// obstacleTo says why the route's Vault would not take an onward transfer now, or returns "".
func (p *presenter) obstacleTo(recipient common.Address, amount protocol.Amount) string {
	switch vault := p.blocks[protocol.Ashgrove].State; {
	case bridge.IsDeadEnd(p.contracts, recipient, &vault.Status):
		return "recipient"
	case vault.DepositsClosed || vault.WindingDown:
		return "closed"
	case vault.Paused:
		return "pause"
	case uint64(amount) < vault.Terms.Minimum.Uint64():
		return "minimum"
	}
	return ""
}

func (p *presenter) unlessOverdue(at time.Time) time.Time {
	if p.now().Sub(at) > lateAfter {
		return time.Time{}
	}
	return at
}

// sentAt returns when a transfer that a block of that time queues should be delivered, or zero if that cannot be predicted.
func (f forecast) sentAt(queued time.Time, amount protocol.Amount) time.Time {
	gap, lane := f.source.BlockTime(), f.Source.Limits().LaneOf(amount)
	if gap == 0 {
		return time.Time{}
	}
	tip := f.source.Tip()
	next := index.Clock(tip.Time).Add(gap)
	wait := f.source.FinalAt(f.Source.Finality(), lane, tip.Number+1, next).Sub(next)
	return f.after(later(queued, next).Add(wait), lane, f.InFlight(lane)+amount, !f.Fits(amount))
}
