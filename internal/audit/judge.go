package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/history"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Report is an audit's result.
type Report struct {
	// Sound means that Faults is empty.
	Sound bool `json:"sound"`
	// AsOf names the blocks of which the report is true.
	AsOf transfer.AsOf `json:"as_of"`
	// Full means that every log since the deployment was replayed.
	Full bool `json:"full"`
	// Related lists the Vaults of the predecessors and successors that were audited too, because they share the backing.
	Related  []common.Address `json:"related,omitempty"`
	Ashgrove Scope            `json:"ashgrove"`
	Brindle  Scope            `json:"brindle"`
	Supply   protocol.Amount  `json:"supply"`
	// Backing is the Vault's balance, less Owed.
	Backing  protocol.Amount `json:"backing"`
	InFlight InFlight        `json:"in_flight"`
	Owed     protocol.Amount `json:"owed"`
	// Shortfall is what must be paid into the Vault, once a repair has cancelled what it can.
	Shortfall protocol.Amount `json:"shortfall"`
	// Faults are problems that still exist at the last blocks audited. History lists those that have been resolved.
	Faults  []Finding `json:"faults"`
	History []Finding `json:"history"`
	// Doubts name the transfers that may or may not have been carried out. The figures take each as a plan would.
	Doubts []string `json:"doubts,omitempty"`
}

// Scope is what was audited of one ledger.
type Scope struct {
	From      uint64      `json:"from"`
	To        uint64      `json:"to"`
	Hash      common.Hash `json:"hash"`
	Time      string      `json:"time"`
	Paused    bool        `json:"paused"`
	Epoch     uint64      `json:"epoch"`
	Phase     string      `json:"phase"`
	Delivered uint64      `json:"delivered"` // the sum of its inbox's cursors
	// Unread counts the blocks in which a full audit could not read the token's logs.
	Unread uint64 `json:"unread,omitempty"`
	// Unproved counts the blocks for which the nodes had no state. Unless it is zero, a full audit cannot tell that it has listed every past loss.
	Unproved uint64 `json:"unproved,omitempty"`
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

// Finding is one violation of the properties P1 to P3.
type Finding struct {
	Promise string `json:"promise"`
	Kind    Kind   `json:"kind"`
	Ledger  string `json:"ledger"`
	history.Place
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

// Judge reports on a snapshot. It leaves out resolved problems from before the given blocks, but never a current fault.
func Judge(s *Snapshot, ashgroveFrom, brindleFrom uint64) *Report {
	j := judge{from: [2]uint64{ashgroveFrom, brindleFrom}, snapshot: s}
	j.Report = Report{
		AsOf:     transfer.NewAsOf(s.block(protocol.Ashgrove), s.block(protocol.Brindle)),
		Full:     s.Ledgers[protocol.Ashgrove].Replayed != nil,
		Ashgrove: s.scope(protocol.Ashgrove, ashgroveFrom), Brindle: s.scope(protocol.Brindle, brindleFrom),
		Supply: s.Supply, Backing: s.Balance - min(s.Owed, s.Balance), Owed: s.Owed,
		Shortfall: s.Reconciliation.Shortfall, Faults: []Finding{}, History: []Finding{},
	}
	for _, deployment := range slices.Backward(s.deployments()) {
		j.reconciled, j.where = deployment.Reconciliation, ""
		if vault := deployment.contracts[protocol.Ashgrove].Bridge; deployment != s {
			j.Related, j.where = append(j.Related, vault), fmt.Sprintf("in the deployment with the Vault %s, ", vault)
		}
		j.InFlight.Deposits += j.reconciled.Minter.InFlight()
		j.InFlight.Payouts += j.reconciled.Vault.InFlight()
		for lane := range protocol.Lanes {
			j.lane(protocol.Brindle, lane)
			j.lane(protocol.Ashgrove, lane)
		}
		j.debts()
		for _, doubt := range j.reconciled.Doubts {
			j.Doubts = append(j.Doubts, j.where+doubt.String())
		}
	}
	j.totals()
	for _, findings := range [][]Finding{j.Faults, j.History} {
		slices.SortStableFunc(findings, func(a, b Finding) int {
			return cmp.Or(cmp.Compare(a.Ledger, b.Ledger), cmp.Compare(a.Block, b.Block))
		})
	}
	j.Sound = len(j.Faults) == 0
	return &j.Report
}

func (s *Snapshot) block(side protocol.Side) transfer.Block {
	head := s.Ledgers[side].Head
	return transfer.Block{Number: head.Number, Hash: head.Hash, Time: head.Time}
}

func (s *Snapshot) scope(side protocol.Side, from uint64) Scope {
	ledger := &s.Ledgers[side]
	scope := Scope{
		From: from, To: ledger.Head.Number, Hash: ledger.Head.Hash, Time: clock(ledger.Head.Time),
		Paused: ledger.Status.Paused, Epoch: ledger.Status.Epoch, Phase: ledger.Status.InPhase().String(),
	}
	for _, cursor := range ledger.Status.Cursors {
		scope.Delivered += cursor.Count
	}
	if ledger.Replayed != nil {
		scope.Unread = ledger.Replayed.Unread
		if blocks := scope.To - min(scope.To, ledger.Replayed.End.DeployedAt); side == protocol.Ashgrove {
			scope.Unproved = blocks - min(blocks, ledger.Replayed.Weighed)
		}
	}
	return scope
}

type judge struct {
	Report
	from       [2]uint64 // the first block of each ledger whose resolved problems are reported
	snapshot   *Snapshot
	reconciled *history.Reconciliation // of the deployment being judged
	where      string                  // names that deployment, unless it is the one that was asked for
}

func (j *judge) add(side protocol.Side, finding Finding, resolved bool) {
	finding.Ledger, finding.Text = side.String(), j.where+finding.Text
	if !resolved {
		j.Faults = append(j.Faults, finding)
	} else if finding.Block >= j.from[side] {
		j.History = append(j.History, finding)
	}
}

// standing records a fault that exists in a ledger's current state.
func (j *judge) standing(promise string, kind Kind, side protocol.Side, format string, args ...any) {
	place := history.Place{Block: j.snapshot.Ledgers[side].Head.Number}
	j.add(side, Finding{Promise: promise, Kind: kind, Place: place, Text: fmt.Sprintf(format, args...)}, false)
}

func promiseOf(kind protocol.Kind) string {
	if kind == protocol.Burn {
		return "P2"
	}
	return "P1"
}

func (j *judge) lane(inbox protocol.Side, lane int) {
	source, result := inbox.Other(), j.reconciled.Inbox(inbox)
	expected := result.Lanes[lane]
	name := func(entry protocol.Entry, number uint64) *Transfer {
		return &Transfer{entry.Kind.String(), lane, number, entry.Sender, entry.Recipient, entry.Amount}
	}

	for _, bad := range expected.Unbacked {
		named := name(bad.Entry, bad.After.Count)
		text := fmt.Sprintf("%s was %s, but %s", named, outcomeOf(bad.Consumed), whyUnbacked(bad, source, lane))
		j.add(inbox, Finding{Promise: promiseOf(bad.Kind), Kind: Unbacked, Place: bad.Place, Transfer: named, Text: text},
			bad.IncidentIsOver || bad.Epoch < result.Epoch && j.reconciled.InOrder() && j.Shortfall == 0)
	}
	for _, sent := range expected.Lost {
		named := name(sent.Entry, sent.After.Count)
		text := fmt.Sprintf("%s was never carried out, and a repair has the inbox pass over it", named)
		j.add(source, Finding{Promise: promiseOf(sent.Kind), Kind: Lost, Place: sent.Place, Transfer: named, Text: text}, false)
	}
	if result.Retired && expected.InFlight > 0 {
		j.standing([...]string{protocol.Ashgrove: "P2", protocol.Brindle: "P1"}[inbox], Lost, inbox,
			"the %s is retired, so transfers worth %s in lane %d will never be carried out", inbox.Contract(), expected.InFlight, lane)
	}

	switch {
	case expected.Sound():
	case expected.Found.Hash != expected.Cursor.Hash:
		j.standing("P3", Diverged, inbox, "lane %d has consumed %d entries, and follows %s's outbox only up to entry %d",
			lane, expected.Found.Count, source.String(), expected.Cursor.Count)
	default:
		j.standing("P3", Diverged, inbox, "lane %d needs a repair: it should pass over exactly %d entries that are "+
			"already settled or are forged refunds", lane, expected.Voids)
	}
}

func outcomeOf(consumed *history.Consumed) string {
	switch {
	case consumed.Outcome.Skipped():
		return "skipped for a refund"
	case consumed.Outcome == protocol.Parked:
		return "recorded as owed"
	case consumed.Kind == protocol.Deposit:
		return "minted"
	default:
		return "paid"
	}
}

func whyUnbacked(bad history.Unbacked, source protocol.Side, lane int) string {
	switch {
	case bad.Copy == 0:
		return source.String() + " has no such entry that was due"
	case bad.CopyIsForgery:
		return "the deposit that it returns was never made, or was already settled"
	default:
		return fmt.Sprintf("its like on %s, %d/%d, was settled by another delivery", source.String(), lane, bad.Copy)
	}
}

func (j *judge) debts() {
	for _, debt := range j.reconciled.ForgedDebts {
		j.standing("P2", BadDebt, protocol.Ashgrove, "the Vault owes %s to %s for payouts that were not due", protocol.Amount(debt.Amount.Uint64()), debt.Creditor)
	}
	for _, debt := range j.reconciled.StruckDebts {
		j.standing("P2", BadDebt, protocol.Ashgrove, "a repair voided %s that was truly owed to %s", protocol.Amount(debt.Amount.Uint64()), debt.Creditor)
	}
}

// openingShortfall works the balance and the supply back from the state through a replay's logs, which no hash covers, and
// returns by how much they leave the bridge short at its deployment. A move takes both from another deployment's logs.
func (s *Snapshot) openingShortfall() protocol.Amount {
	for _, ledger := range s.Ledgers {
		if ledger.Replayed == nil || ledger.predecessor != (common.Address{}) || !ledger.inService() {
			return 0
		}
	}
	balance, supply := int64(s.Balance)-s.Ledgers[protocol.Ashgrove].Replayed.Change, int64(s.Supply)-s.Ledgers[protocol.Brindle].Replayed.Change
	return protocol.Amount(max(supply-balance, 0))
}

// totals completes the check of P3. Backing minus supply minus in flight can fall only through an unbacked delivery or a
// change that no transfer explains. So if a replay finds neither, a bridge that started backed was backed at every height.
func (j *judge) totals() {
	for _, ledger := range j.snapshot.Ledgers {
		if ledger.Replayed == nil {
			continue
		}
		what := [...]string{protocol.Ashgrove: "the Vault's balance fell", protocol.Brindle: "the supply rose"}[ledger.Side]
		for _, block := range slices.Sorted(maps.Keys(ledger.Replayed.Unexplained)) {
			text := fmt.Sprintf("%s by %s more than the bridge's transfers explain", what, ledger.Replayed.Unexplained[block])
			j.add(ledger.Side, Finding{Promise: "P3", Kind: Unexplained, Place: history.Place{Block: block}, Text: text}, j.Shortfall == 0)
		}
	}
	if short := j.snapshot.openingShortfall(); short > 0 && j.Shortfall == 0 {
		text := fmt.Sprintf("the Vault's balance fell by at least %s in a block whose logs do not show it, or the bridge opened that much short", short)
		j.add(protocol.Ashgrove, Finding{Promise: "P3", Kind: Unexplained, Place: history.Place{Block: j.snapshot.contracts[protocol.Ashgrove].DeployedAt}, Text: text}, true)
	}
	if j.Shortfall > 0 {
		j.standing("P3", Shortfall, protocol.Ashgrove, "the Vault is %s short of the supply, what is in flight and what it owes", j.Shortfall)
	}
}
