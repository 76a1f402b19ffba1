package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
)

// scheduleEvery is the least time between two announcements of a ledger's schedule. It bounds the alerts that a stolen admin
// key can cause by scheduling and cancelling, and is far shorter than any useful timelock.
const scheduleEvery = 30 * time.Second

// scheduleAlert is one alert that lists all of a ledger's pending changes. Its ID changes whenever a change is added, so
// that a receiver who has acknowledged one change is told of the next.
type scheduleAlert struct {
	alert   *Alert // nil while nothing is scheduled
	changes []bindings.IGovernanceChange
	next    time.Time
}

func (s *scheduleAlert) update(w *watcher, now time.Time) {
	if w.roles == nil || now.Before(s.next) || slices.Equal(s.changes, w.roles.Scheduled) {
		return
	}
	previous := s.alert
	added := slices.ContainsFunc(w.roles.Scheduled, func(c bindings.IGovernanceChange) bool { return !slices.Contains(s.changes, c) })
	if s.changes, s.alert = w.roles.Scheduled, nil; len(s.changes) == 0 {
		return
	}
	var list strings.Builder
	first := s.changes[0].ReadyAt
	for _, change := range s.changes {
		first = min(first, change.ReadyAt)
		fmt.Fprintf(&list, "%s on %s, scheduled in block %d, ready at %s, id %s\n",
			functionName(change.Selector), change.Target, change.BlockNumber, moment(change.ReadyAt), common.Hash(change.Id))
	}
	s.alert = &Alert{
		Name: ChangeScheduled, Ledger: w.side.String(), Evidence: list.String(),
		ID: fmt.Sprintf("%s-%s-%.4x", ChangeScheduled, w.side, crypto.Keccak256([]byte(list.String()))),
		Text: fmt.Sprintf("The admin has scheduled %d privileged change(s) on %s, and the first can run at %s. The guardian should cancel any that nobody expects.",
			len(s.changes), w.side, moment(first)),
	}
	if added {
		s.next = now.Add(scheduleEvery)
	} else {
		s.alert.ID = previous.ID
	}
}

func functionName(selector [4]byte) string {
	name, _, _ := bridge.DescribeCall(selector[:]) // The status has no arguments to decode. `trestle admin status` shows them.
	return cmp.Or(name, fmt.Sprintf("the unknown function %#x", selector))
}

func moment(timestamp uint64) string {
	return time.Unix(int64(timestamp), 0).UTC().Format(time.RFC3339)
}

// governanceAlerts reports every change of power that is under way on a ledger.
func (w *watcher) governanceAlerts() (alerts []Alert) {
	fire := func(name, subject, format string, args ...any) {
		alerts = append(alerts, Alert{Name: name, Ledger: w.side.String(), ID: name + "-" + w.side.String() + subject, Text: fmt.Sprintf(format, args...)})
	}
	if w.state.Closed {
		fire(Moving, fmt.Sprintf("-%s-%s", w.status.InPhase(), w.status.Successor),
			"The %s is %s, and its successor is %s. The successor needs a monitor of its own.", w.side.Contract(), w.status.InPhase(), w.status.Successor)
	}
	if w.roles == nil {
		return alerts
	}
	if w.schedule.alert != nil {
		alerts = append(alerts, *w.schedule.alert)
	}
	if nominee := w.roles.NominatedAdmin; nominee != (common.Address{}) {
		fire(AdminNominated, "-"+nominee.Hex(), "%s has been nominated as the admin on %s, and can accept at any time.", nominee, w.side)
	}
	for i, role := range []string{"admin", "guardian"} {
		if proposal := w.roles.Replacements[i]; proposal.Account != (common.Address{}) {
			fire(ReplacementProposed, fmt.Sprintf("-%s-%d", role, proposal.Nonce),
				"A quorum of signers has endorsed %s to replace the %s on %s, from %s.", proposal.Account, role, w.side, moment(proposal.ReadyAt))
		}
	}
	if account := w.pauser.key.Address(); !slices.Contains(w.roles.Monitors, account) {
		fire(NotAuthorized, "", "The %s does not know %s as a monitor, so it cannot pause.", w.side.Contract(), account)
	}
	return alerts
}
