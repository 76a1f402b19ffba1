package monitor

import (
	"fmt"
	"time"

	"trestle.example/trestle/protocol"
)

const (
	// troubleGrace lets a reorg in mid-read, or a node's restart, pass without waking anybody.
	troubleGrace = 10 * time.Second
	// A cap is nearly spent with less than a fifth left. At a tenth, lanes 1 and 2 have stopped.
	capWarningDivisor = 5
)

// The alerts. An incident is an open finding; the rest never pause anything.
const (
	Incident       = "incident"
	NotPaused      = "not_paused"
	Unrepaired     = "unrepaired"
	Blind          = "blind"
	ClockBehind    = "clock_behind"
	CapNearlySpent = "cap_nearly_spent"
	FeeBalanceLow  = "fee_balance_low"
	NotAuthorized  = "not_authorized"
)

var alertNames = []string{Incident, NotPaused, Unrepaired, Blind, ClockBehind, CapNearlySpent, FeeBalanceLow, NotAuthorized}

// Alert is something that a person should look at. It is also the body of a webhook's request.
type Alert struct {
	Name   string `json:"alert"`
	Ledger string `json:"ledger"`
	// ID is the same when the alert fires and when it is resolved.
	ID       string `json:"id"`
	Resolved bool   `json:"resolved"`
	Text     string `json:"text"`
	Evidence string `json:"evidence,omitempty"`
}

// Alerts returns those that are firing.
func (m *Monitor) Alerts(now time.Time) (alerts []Alert) {
	for _, f := range m.docket.Open {
		alerts = append(alerts, Alert{Name: Incident, Ledger: f.Side.String(), ID: f.ID(), Text: f.Summary, Evidence: Evidence(f)})
	}
	for _, p := range m.posts {
		fire := func(name, format string, args ...any) {
			alerts = append(alerts, Alert{Name: name, Ledger: p.side.String(), ID: name + "-" + p.side.String(), Text: fmt.Sprintf(format, args...)})
		}
		contract := p.side.Contract()
		if err := p.blindness(now, troubleGrace); err != nil {
			fire(Blind, "The monitor cannot check %s: %v.", p.side, err)
		}
		if m.docket.MustPause(p.side) && !p.state.Paused {
			fire(NotPaused, "The %s has to be paused, and has not been seen paused yet. If this lasts, pause it as the admin.", contract)
		}
		if lanes := p.inquiry.Unrepaired(); len(lanes) > 0 {
			fire(Unrepaired, "The %s was resumed with lanes %v at odds with %s. They deliver nothing until repaired.", contract, lanes, p.side.Other())
		}
		if ahead := p.state.Block.Time.Sub(now); ahead > p.settings.Skew.Duration {
			fire(ClockBehind, "The head of %s is %s ahead of this machine's clock, which is more than skew allows.", p.side, ahead.Round(time.Second))
		}
		if left := p.allowance; left.DailyLeft < left.DailyCap/capWarningDivisor {
			fire(CapNearlySpent, "The %s has %s left of its daily cap of %s.", contract, protocol.Amount(left.DailyLeft), protocol.Amount(left.DailyCap))
		}
		if p.pauser.inspectedAt.IsZero() {
			continue
		}
		account := p.pauser.key.Address()
		if wanted := p.settings.WantedBalance(p.end.head.BaseFee); p.pauser.balance.Cmp(wanted) < 0 {
			fire(FeeBalanceLow, "%s has %s wei on %s, and needs %s to be sure of outbidding a thief.", account, p.pauser.balance, p.side, wanted)
		}
		if !p.pauser.authorized {
			fire(NotAuthorized, "The %s does not know %s as a monitor, so it cannot pause.", contract, account)
		}
	}
	return alerts
}

// blindness says why the post has been unable to do its work for at least grace, if it has.
func (p *post) blindness(now time.Time, grace time.Duration) error {
	if p.trouble != nil && now.Sub(p.troubleSince) >= grace {
		return p.trouble
	}
	if age := now.Sub(p.state.Block.Time); p.outbox != nil && age > p.settings.MaxHeadAge.Duration {
		return fmt.Errorf("its node's newest block, number %d, is %s old", p.head.Number, age.Round(time.Second))
	}
	return nil
}
