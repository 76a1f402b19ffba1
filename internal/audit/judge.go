package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/repair"
	"trestle.example/trestle/protocol"
)

// Report is an audit's result.
type Report struct {
	// Sound means that Faults is empty.
	Sound    bool            `json:"sound"`
	Ashgrove Scope           `json:"ashgrove"`
	Brindle  Scope           `json:"brindle"`
	Supply   protocol.Amount `json:"supply"`
	// Backing is the Vault's balance, less Owed.
	Backing  protocol.Amount `json:"backing"`
	InFlight InFlight        `json:"in_flight"`
	Owed     protocol.Amount `json:"owed"`
	// Shortfall is what must be paid into the Vault, once a repair has cancelled what it can.
	Shortfall protocol.Amount `json:"shortfall"`
	// Faults are wrong as of the last blocks audited. History was wrong, and has been put right.
	Faults  []Finding `json:"faults"`
	History []Finding `json:"history"`
}

// Scope is what was audited of one ledger.
type Scope struct {
	From      uint64      `json:"from"`
	To        uint64      `json:"to"`
	Hash      common.Hash `json:"hash"`
	Time      string      `json:"time"`
	Paused    bool        `json:"paused"`
	Epoch     uint64      `json:"epoch"`
	Delivered int         `json:"delivered"` // entries that its inbox consumed in these blocks
}

// InFlight is the value that has left one ledger and is still due on the other.
type InFlight struct {
	Deposits protocol.Amount `json:"deposits"`
	Payouts  protocol.Amount `json:"payouts"`
}

// Kind classifies a Finding.
type Kind string

// The kinds of finding. docs/audit.md explains each.
const (
	Unbacked    Kind = "unbacked"
	Lost        Kind = "lost"
	Diverged    Kind = "diverged"
	BadDebt     Kind = "bad_debt"
	Unexplained Kind = "unexplained"
	Shortfall   Kind = "shortfall"
)

// Finding is one breach of a promise.
type Finding struct {
	Promise string `json:"promise"`
	Kind    Kind   `json:"kind"`
	Ledger  string `json:"ledger"`
	repair.Place
	Transfer *Transfer `json:"transfer,omitempty"`
	Text     string    `json:"text"`
}

// Transfer names the entry that a Finding is about.
type Transfer struct {
	Kind      string          `json:"kind"`
	Lane      int             `json:"lane"`
	Number    uint64          `json:"number"`
	Sender    common.Address  `json:"sender"`
	Recipient common.Address  `json:"recipient"`
	Amount    protocol.Amount `json:"amount"`
}

func (t Transfer) String() string {
	return fmt.Sprintf("%s %d/%d of %s from %s to %s", t.Kind, t.Lane, t.Number, t.Amount, t.Sender, t.Recipient)
}

// Judge reports on a snapshot. History from before the given blocks is left out; a fault that still stands never is.
func Judge(s *Snapshot, ashgroveFrom, brindleFrom uint64) *Report {
	j := judge{snapshot: s, plan: repair.Reckon(&s.History)}
	j.Report = Report{
		Ashgrove: s.scope(protocol.Payouts, ashgroveFrom), Brindle: s.scope(protocol.Deposits, brindleFrom),
		Supply: s.Supply, Backing: s.Balance - min(s.Owed, s.Balance), Owed: s.Owed,
		InFlight:  InFlight{j.plan.Minter.InFlight(), j.plan.Vault.InFlight()},
		Shortfall: j.plan.Shortfall, Faults: []Finding{}, History: []Finding{},
	}
	for _, direction := range protocol.Directions {
		for lane := range protocol.Lanes {
			j.lane(direction, lane)
		}
	}
	j.debts()
	j.totals()
	for _, findings := range [][]Finding{j.Faults, j.History} {
		slices.SortStableFunc(findings, func(a, b Finding) int {
			return cmp.Or(cmp.Compare(a.Ledger, b.Ledger), cmp.Compare(a.Block, b.Block))
		})
	}
	j.Sound = len(j.Faults) == 0
	return &j.Report
}

func (s *Snapshot) scope(inbound protocol.Direction, from uint64) Scope {
	end := s.Destination(inbound)
	scope := Scope{from, end.Head.Number, end.Head.Hash, clock(end.Head.Time), end.Status.Paused, end.Status.Epoch, 0}
	for _, lane := range s.Flow(inbound).Lanes {
		for _, consumed := range lane.Consumed {
			if consumed.Block >= from {
				scope.Delivered++
			}
		}
	}
	return scope
}

type judge struct {
	Report
	snapshot *Snapshot
	plan     *repair.Plan
}

func (j *judge) add(finding Finding, putRight bool) {
	from := j.Ashgrove.From
	if finding.Ledger == j.snapshot.Brindle.Name {
		from = j.Brindle.From
	}
	if !putRight {
		j.Faults = append(j.Faults, finding)
	} else if finding.Block >= from {
		j.History = append(j.History, finding)
	}
}

// standing adds a fault of a ledger's present state.
func (j *judge) standing(promise string, kind Kind, end *End, format string, args ...any) {
	place := repair.Place{Block: end.Head.Number}
	j.add(Finding{Promise: promise, Kind: kind, Ledger: end.Name, Place: place, Text: fmt.Sprintf(format, args...)}, false)
}

func promiseOf(kind protocol.Kind) string {
	if kind == protocol.Burn {
		return "P2"
	}
	return "P1"
}

func (j *judge) lane(direction protocol.Direction, lane int) {
	mend, destination := j.plan.Mend(direction), j.snapshot.Destination(direction)
	planned := mend.Lanes[lane]
	name := func(entry protocol.Entry, number uint64) *Transfer {
		return &Transfer{entry.Kind.String(), lane, number, entry.Sender, entry.Recipient, entry.Amount}
	}

	for _, bad := range planned.Unbacked {
		transfer := name(bad.Entry, bad.After.Count)
		text := fmt.Sprintf("%s was %s, but %s", transfer, outcomeOf(bad.Consumed), whyUnbacked(bad, direction, lane))
		j.add(Finding{promiseOf(bad.Kind), Unbacked, destination.Name, bad.Place, transfer, text},
			bad.IncidentIsOver || bad.Epoch < mend.Epoch && j.plan.Sound())
	}
	for _, number := range planned.Lost {
		sent := j.snapshot.Flow(direction).Lanes[lane].Sent[number-1]
		transfer := name(sent.Entry, number)
		text := fmt.Sprintf("%s was never carried out, and a repair has the inbox pass over it", transfer)
		j.add(Finding{promiseOf(sent.Kind), Lost, direction.Source(), sent.Place, transfer, text}, false)
	}

	switch {
	case planned.Sound():
	case planned.Found.Hash != planned.Cursor.Hash:
		j.standing("P3", Diverged, destination, "lane %d has consumed %d entries, and follows %s's outbox only up to entry %d",
			lane, planned.Found.Count, direction.Source(), planned.Cursor.Count)
	case planned.Overdrawn:
		j.standing("P3", Diverged, destination, "lane %d took a quorum's word for %d entries, which is more than %s has",
			lane, planned.Found.Due, direction.Source())
	default:
		j.standing("P3", Diverged, destination, "lane %d needs a repair: it should pass over exactly %d entries that are "+
			"already settled or are forged refunds", lane, planned.Voids)
	}
}

func outcomeOf(consumed *repair.Consumed) string {
	switch {
	case consumed.Outcome == repair.Skipped:
		return "skipped for a refund"
	case consumed.Outcome == repair.Parked:
		return "recorded as owed"
	case consumed.Kind == protocol.Deposit:
		return "minted"
	default:
		return "paid"
	}
}

func whyUnbacked(bad repair.Unbacked, direction protocol.Direction, lane int) string {
	switch {
	case bad.Copy == 0:
		return direction.Source() + " has no such entry"
	case bad.CopyIsForgery:
		return "the deposit that it returns was never made, or was already settled"
	default:
		return fmt.Sprintf("its like on %s, %d/%d, was settled by another delivery", direction.Source(), lane, bad.Copy)
	}
}

func (j *judge) debts() {
	vault := &j.snapshot.Ashgrove
	for _, debt := range j.plan.ForgedDebts {
		j.standing("P2", BadDebt, vault, "the Vault owes %s to %s for payouts that were not due", protocol.Amount(debt.Amount.Uint64()), debt.Creditor)
	}
	for _, debt := range j.plan.StruckDebts {
		j.standing("P2", BadDebt, vault, "a repair voided %s that was truly owed to %s", protocol.Amount(debt.Amount.Uint64()), debt.Creditor)
	}
}

// totals completes P3. From one cut to the next, backing less supply less in flight falls only by unbacked
// deliveries and by what no transfer explains. Without either, a bridge that opened backed was backed at every height.
func (j *judge) totals() {
	for _, end := range []*End{&j.snapshot.Ashgrove, &j.snapshot.Brindle} {
		for _, block := range slices.Sorted(maps.Keys(end.Unexplained)) {
			loss, format := end.Unexplained[block], "the supply rose by %s more than the bridge's transfers explain"
			if end == &j.snapshot.Ashgrove {
				loss, format = -loss, "the Vault's balance fell by %s more than the bridge's transfers explain"
			}
			if loss > 0 {
				text := fmt.Sprintf(format, protocol.Amount(loss))
				j.add(Finding{"P3", Unexplained, end.Name, repair.Place{Block: block}, nil, text}, j.plan.Shortfall == 0)
			}
		}
	}
	if j.plan.Shortfall > 0 {
		j.standing("P3", Shortfall, &j.snapshot.Ashgrove, "the Vault is %s short of the supply, what is in flight and what it owes", j.plan.Shortfall)
	}
}
