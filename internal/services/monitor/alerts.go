package monitor

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// blindGrace delays the blind alert, so that a reorg during a read or a node's restart wakes nobody.
	blindGrace = 10 * time.Second
	// A cap counts as nearly spent when less than a fifth is left. Lanes 1 and 2 stop when a tenth is left.
	capWarningDivisor = 5
	// suspicionHold keeps a suspicion's alert up for long enough that somebody sees it.
	suspicionHold = 15 * time.Minute
	// A monitor is falling behind if one step or one read of a head takes longer than maxStepTime, or if the review has had a
	// backlog for longer than maxReviewBacklog.
	maxStepTime      = 5 * time.Second
	slowStepHold     = time.Minute
	maxReviewBacklog = 10 * time.Minute
)

// These are the names of the alerts. Only Incident, which reports a finding, comes with a pause.
const (
	Incident            = "incident"
	NotPaused           = "not_paused"
	Unrepaired          = "unrepaired"
	Suspicious          = "suspicious"
	Blind               = "blind"
	FallingBehind       = "falling_behind"
	ClockBehind         = "clock_behind"
	CapNearlySpent      = "cap_nearly_spent"
	FeeBalanceLow       = "fee_balance_low"
	CannotSign          = "cannot_sign"
	NotAuthorized       = "not_authorized"
	ChangeScheduled     = "change_scheduled"
	AdminNominated      = "admin_nominated"
	ReplacementProposed = "replacement_proposed"
	Moving              = "moving"
)

var alertNames = []string{
	Incident, NotPaused, Unrepaired, Suspicious, Blind, FallingBehind, ClockBehind, CapNearlySpent, FeeBalanceLow, NotAuthorized,
	CannotSign, ChangeScheduled, AdminNominated, ReplacementProposed, Moving,
}

// Alert is something that a person should look at. It is also the body of a webhook's request.
type Alert struct {
	Name   string `json:"alert"`
	Route  string `json:"route,omitempty"`
	Ledger string `json:"ledger"`
	// ID is the same when the alert fires and when it is resolved.
	ID       string `json:"id"`
	Resolved bool   `json:"resolved"`
	Text     string `json:"text"`
	Evidence string `json:"evidence,omitempty"`
}

// on returns the alert as people get it, with the route's name and those of its ledgers.
func (a Alert) on(route protocol.Route) Alert {
	a.Route, a.Ledger, a.Evidence = route.Name, route.Named(a.Ledger), route.Named(a.Evidence)
	a.Text = route.Named(a.Text) + " [route " + route.Name + "]" // A chat shows only the text.
	if !route.IsFirst {
		a.ID = route.Name + "/" + a.ID
	}
	return a
}

// Alerts returns the alerts that are firing.
func (m *Monitor) Alerts(now time.Time) (alerts []Alert) {
	for _, f := range m.incidents.Reported(&m.heads) {
		alerts = append(alerts, Alert{Name: Incident, Ledger: f.Side.String(), ID: f.ID(), Text: f.Summary, Evidence: Evidence(f)})
	}
	for _, w := range m.watchers {
		fire := func(name, format string, args ...any) {
			alerts = append(alerts, Alert{Name: name, Ledger: w.side.String(), ID: name + "-" + w.side.String(), Text: fmt.Sprintf(format, args...)})
		}
		contract := w.side.Contract()
		if err := w.blindness(now, blindGrace); err != nil {
			fire(Blind, "The monitor cannot check %s: %v.", w.side, err)
		}
		if m.mustPause(w.side) && !w.state.Paused {
			fire(NotPaused, "The %s has to be paused, and has not been seen paused yet. If this lasts, pause it as the admin.", contract)
		}
		if w.unlistedEnds > 0 {
			fire(Moving, "The %s has moved to %s, which the deployment file lacks. The monitor takes its node's word for that until it is restarted with the new file.", contract, w.End.Bridge)
		}
		if short, found, _ := m.heads.Shortfall(); found && short.Side == w.side && m.isStopped() {
			fire(Unrepaired, "%s An end that is resumed now will be paused again.", short.Summary)
		}
		if text := m.falseBacklog(); text != "" && w.side == protocol.Brindle {
			fire(Suspicious, "%s", text)
		} else if w.suspicion.holds(now) {
			fire(Suspicious, "%s A reorg, a sequencer's catch-up or a missing log could explain this, so the monitor has not paused.", w.suspicion.Text)
		}
		if m.slowStep.holds(now) {
			fire(FallingBehind, "%s", m.slowStep.Text)
		} else if w.slowRead.holds(now) {
			fire(FallingBehind, "%s", w.slowRead.Text)
		} else if backlog := now.Sub(w.review.startedAt); !w.review.startedAt.IsZero() && backlog > maxReviewBacklog {
			fire(FallingBehind, "The review of the %s's past deliveries has been behind for %s. It is at block %d of %d.",
				contract, backlog.Round(time.Minute), w.bookmark.Reviewed, w.head.Number)
		}
		if w.clockBehind.holds(now) {
			fire(ClockBehind, "%s", w.clockBehind.Text)
		}
		if left, limit := w.status.Allowance.DailyRoom[0], w.status.Allowance.Limits.Daily; left < limit/capWarningDivisor {
			fire(CapNearlySpent, "The %s has %s left of its daily cap of %s.", contract, protocol.Amount(left), protocol.Amount(limit))
		}
		if m.keyTest.err != nil {
			fire(CannotSign, "The monitor could not pause the %s: %v.", contract, m.keyTest.err)
		}
		alerts = append(alerts, w.governanceAlerts()...)
		if w.pauser.inspectedAt.IsZero() {
			continue
		}
		account := w.pauser.key.Address()
		if wanted := w.settings.WantedBalance(w.head.BaseFee, w.pauser.gas); w.pauser.balance.Cmp(wanted) < 0 {
			fire(FeeBalanceLow, "%s has %s wei on %s, and needs %s to be sure of outbidding a thief.", account, w.pauser.balance, w.side, wanted)
		}
	}
	return alerts
}

// HasChecked reports whether the monitor has looked at all that can raise an alert. Until then, one from before a restart may still hold.
func (m *Monitor) HasChecked(alert Alert) bool {
	return !slices.ContainsFunc(m.watchers[:], func(w *watcher) bool {
		switch {
		case alert.Name == Unrepaired:
			return w.state.Books == nil
		case alert.Ledger != w.side.String():
			return false
		case alert.Name == CannotSign:
			return m.keyTest.testedAt.IsZero()
		case alert.Name == Blind && w.stepErr != nil:
			return true
		}
		return w.roles == nil || w.pauser.inspectedAt.IsZero()
	})
}

// NotReady returns what keeps the monitor from checking or pausing the bridge.
func (m *Monitor) NotReady(now time.Time) error {
	return errors.Join(m.watchers[protocol.Ashgrove].blindness(now, 0), m.watchers[protocol.Brindle].blindness(now, 0), m.keyTest.err)
}

// Warning is an alert about a single event. It stays up for a while, so that it does not flap.
type Warning struct {
	Text  string    `json:"text"`
	Until time.Time `json:"until"`
}

func (a Warning) holds(now time.Time) bool { return now.Before(a.Until) }

// checkPace warns of a slow step, and of a clock that is behind the ledgers.
func (m *Monitor) checkPace(now time.Time) {
	if took := now.Sub(m.steppedAt); !m.steppedAt.IsZero() && took > maxStepTime {
		text := fmt.Sprintf("The monitor went %s without looking at the heads, so a pause could be as late.", took.Round(time.Second))
		m.slowStep = Warning{text, now.Add(slowStepHold)}
	}
	m.steppedAt = now
	for _, w := range m.watchers {
		// A slow clock shows only while a head is new, so the warning lasts until the next head is overdue.
		if ahead := w.state.Block.Time.Sub(now); ahead > w.settings.Skew.Duration {
			text := fmt.Sprintf("A head of %s was stamped ahead of this machine's clock by more than skew, which is %s.", w.side, w.settings.Skew.Duration)
			w.clockBehind = Warning{text, now.Add(w.settings.MaxHeadAge.Duration)}
		}
	}
}

// blindness returns an error if steps have been failing for at least grace, or if the node's head is too old.
func (w *watcher) blindness(now time.Time, grace time.Duration) error {
	if w.stepErr != nil && now.Sub(w.failingSince) >= grace {
		return w.stepErr
	}
	read := ethrpc.Header{Time: uint64(w.state.Block.Time.Unix())}
	if w.outbox != nil && ethrpc.ReasonOf(ethrpc.Behind(read, 0, w.settings.MaxHeadAge.Duration, now)) == ethrpc.Stale { // See checkPace for the future.
		return fmt.Errorf("its node's newest block, number %d, is %s old", w.head.Number, now.Sub(w.state.Block.Time).Round(time.Second))
	}
	return nil
}
