package audit

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/tools/history"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Report is an audit's result.
type Report struct {
	// Route is set by Conclude.
	Route string `json:"route,omitempty"`
	route protocol.Route
	// Sound means that Faults is empty.
	Sound bool `json:"sound"`
	// AsOf names the blocks of which the report is true.
	AsOf transfer.AsOf `json:"as_of"`
	// Full means that every log since the deployment was replayed.
	Full bool `json:"full"`
	// Waiting means that version 1 has yet to hand over on a ledger. Only the lanes are judged then, and not the backing.
	Waiting  bool            `json:"waiting,omitempty"`
	Ashgrove Scope           `json:"ashgrove"`
	Brindle  Scope           `json:"brindle"`
	Supply   protocol.Amount `json:"supply"`
	// Backing is the Escrow's balance, less what it would send for Owed.
	Backing  protocol.Amount `json:"backing"`
	InFlight InFlight        `json:"in_flight"`
	Owed     protocol.Amount `json:"owed"`
	// Booked is what the Escrow's balance should be, by the bridge's own transfers and the admin's refills.
	Booked protocol.Amount `json:"booked"`
	// Ratio is set once a wind-down has shared a loss. Supply, InFlight and Owed stay at face value.
	Ratio *Ratio `json:"ratio,omitempty"`
	// Surplus is what the Escrow holds beyond what it would send for every claim.
	Surplus protocol.Amount `json:"surplus"`
	// Shortfall is what must be paid into the Escrow, once a repair has cancelled what it can.
	Shortfall protocol.Amount `json:"shortfall"`
	// Forwarder is set if the route has onward transfers.
	Forwarder *Forwarder `json:"forwarder,omitempty"`
	// Faults are problems that still exist at the last blocks audited. History lists those that have been resolved.
	Faults  []Finding `json:"faults"`
	History []Finding `json:"history"`
	// Doubts name the transfers that may or may not have been carried out. The figures take each as a plan would.
	Doubts []string `json:"doubts,omitempty"`
}

// Ratio is the share of its face value at which every claim is paid: Assets out of Claims.
type Ratio struct {
	Assets protocol.Amount `json:"assets"`
	Claims protocol.Amount `json:"claims"`
}

// Scope is what was audited of one ledger.
type Scope struct {
	From        uint64      `json:"from"`
	To          uint64      `json:"to"`
	Hash        common.Hash `json:"hash"`
	Time        string      `json:"time"`
	Paused      bool        `json:"paused"`
	WindingDown bool        `json:"winding_down,omitempty"`
	Epoch       uint64      `json:"epoch"`
	Phase       string      `json:"phase"`
	Delivered   uint64      `json:"delivered"` // the sum of its inbox's cursors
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
	Unbacked       Kind = "unbacked"
	Lost           Kind = "lost"
	Diverged       Kind = "diverged"
	BadDebt        Kind = "bad_debt"
	Unexplained    Kind = "unexplained"
	Shortfall      Kind = "shortfall"
	Unbooked       Kind = "unbooked"
	Unshared       Kind = "unshared"
	Unfilled       Kind = "unfilled"
	ForwarderShort Kind = "forwarder_short"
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
	Sender    common.Address  `json:"sender"` // an onward transfer's refund address
	Recipient common.Address  `json:"recipient"`
	Amount    protocol.Amount `json:"amount"`
	Lot       common.Hash     `json:"lot,omitzero"`         // of a fast deposit
	LastChain uint64          `json:"last_chain,omitempty"` // of an onward burn
}

func (t Transfer) String() string {
	if t.Kind == protocol.Burn.String() { // Its entry does not say whose it was.
		return fmt.Sprintf("%s %d/%d of %s to %s", t.Kind, t.Lane, t.Number, t.Amount, t.Recipient)
	}
	text := fmt.Sprintf("%s %d/%d of %s from %s to %s", t.Kind, t.Lane, t.Number, t.Amount, t.Sender, t.Recipient)
	if t.Lot != (common.Hash{}) {
		text += fmt.Sprintf(" in lot %s", t.Lot)
	} else if t.LastChain != 0 {
		text += fmt.Sprintf(" on chain %d", t.LastChain)
	}
	return text
}

// Judge reports on a snapshot. It leaves out resolved problems from before the given blocks, but never a current fault.
func Judge(s *Snapshot, ashgroveFrom, brindleFrom uint64) *Report {
	j := judge{from: [2]uint64{ashgroveFrom, brindleFrom}, snapshot: s, reconciled: s.Reconciliation}
	j.Report = Report{
		route:    protocol.OnlyRoute(s.contracts.Deployment()),
		AsOf:     transfer.NewAsOf(s.block(protocol.Ashgrove), s.block(protocol.Brindle)),
		Full:     s.Ledgers[protocol.Ashgrove].Replayed != nil,
		Ashgrove: s.scope(protocol.Ashgrove, ashgroveFrom), Brindle: s.scope(protocol.Brindle, brindleFrom),
		Waiting: j.reconciled.Waiting, Supply: s.Supply, InFlight: InFlight{j.reconciled.Minter.InFlight(), j.reconciled.Vault.InFlight()},
		Backing: s.beyond(s.Owed), Owed: s.Owed, Booked: s.Booked, Surplus: s.beyond(j.reconciled.Claims),
		Shortfall: j.reconciled.Shortfall, Forwarder: s.Forwarder, Faults: []Finding{}, History: []Finding{},
	}
	if s.Ratio.IsShared() {
		j.Ratio = &Ratio{amountOf(s.Ratio.Assets), amountOf(s.Ratio.Claims)}
	}
	for lane := range protocol.Lanes {
		j.lane(protocol.Brindle, lane)
		j.lane(protocol.Ashgrove, lane)
	}
	for _, doubt := range j.reconciled.Doubts {
		j.Doubts = append(j.Doubts, doubt.String())
	}
	j.debts()
	j.replays()
	j.books()
	for _, findings := range [][]Finding{j.Faults, j.History} {
		slices.SortStableFunc(findings, func(a, b Finding) int {
			return cmp.Or(cmp.Compare(a.Ledger, b.Ledger), cmp.Compare(a.Block, b.Block))
		})
	}
	j.Sound = len(j.Faults) == 0
	return &j.Report
}

// beyond returns what would be left of the Escrow's balance if it paid a claim.
func (s *Snapshot) beyond(claim protocol.Amount) protocol.Amount {
	return s.Balance - min(s.Balance, amountOf(s.Ratio.Of(new(big.Int).SetUint64(uint64(claim)))))
}

func (s *Snapshot) block(side protocol.Side) transfer.Block {
	head := s.Ledgers[side].Head
	return transfer.Block{Number: head.Number, Hash: head.Hash, Time: head.Time}
}

func (s *Snapshot) scope(side protocol.Side, from uint64) Scope {
	ledger := &s.Ledgers[side]
	scope := Scope{
		From: from, To: ledger.Head.Number, Hash: ledger.Head.Hash, Time: clock(ledger.Head.Time),
		Paused: ledger.Status.Paused, WindingDown: ledger.Status.WindingDown, Epoch: ledger.Status.Epoch, Phase: ledger.Status.InPhase().String(),
	}
	for _, cursor := range ledger.Status.Cursors {
		scope.Delivered += cursor.Count
	}
	if ledger.Replayed != nil {
		scope.Unread = ledger.Replayed.Unread
		if blocks := scope.To - min(scope.To, ledger.Replayed.First); side == protocol.Ashgrove {
			scope.Unproved = blocks - min(blocks, ledger.Replayed.Weighed)
		}
	}
	return scope
}

type judge struct {
	Report
	from       [2]uint64 // the first block of each ledger whose resolved problems are reported
	snapshot   *Snapshot
	reconciled *history.Reconciliation
}

func (j *judge) add(side protocol.Side, finding Finding, resolved bool) {
	finding.Ledger = side.String()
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
	if kind.IsBurn() {
		return "P2"
	}
	return "P1"
}

func (j *judge) lane(inbox protocol.Side, lane int) {
	source, result := inbox.Other(), j.reconciled.Inbox(inbox)
	expected := result.Lanes[lane]
	name := func(entry protocol.Entry, number uint64) *Transfer {
		lot, _ := entry.Lot()
		return &Transfer{entry.Kind.String(), lane, number, entry.RefundTo(), entry.Recipient, entry.Amount, lot.ID, entry.LastChain()}
	}

	for _, bad := range expected.Unbacked {
		named := name(bad.Entry, bad.After.Count)
		text := fmt.Sprintf("%s was %s, but %s", named, outcomeOf(bad.Consumed), whyUnbacked(bad, source, lane))
		j.add(inbox, Finding{Promise: promiseOf(bad.Kind), Kind: Unbacked, Place: bad.Place, Transfer: named, Text: text},
			bad.IncidentIsOver || bad.Epoch < result.Epoch && j.reconciled.InOrder() && j.reconciled.IsBacked())
	}
	for _, sent := range expected.Lost {
		named := name(sent.Entry, sent.After.Count)
		text := fmt.Sprintf("%s was never carried out, and a repair has the inbox pass over it", named)
		j.add(source, Finding{Promise: promiseOf(sent.Kind), Kind: Lost, Place: sent.Place, Transfer: named, Text: text}, false)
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
	case consumed.Filler != common.Address{}:
		return "minted to the filler " + consumed.Filler.Hex()
	case consumed.Parcel != nil:
		return "paid to the Forwarder"
	case consumed.Kind.IsDeposit():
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
	for _, debt := range j.reconciled.WrongDebts {
		if debt.NotDue > 0 {
			j.standing("P2", BadDebt, protocol.Ashgrove, "the Escrow owes %s to %s for payouts that were not due", debt.NotDue, debt.Creditor)
		}
		if debt.Missing > 0 {
			j.standing("P2", BadDebt, protocol.Ashgrove, "the admin has struck %s that was truly owed to %s", debt.Missing, debt.Creditor)
		}
	}
}

// books checks P3 at the last blocks.
func (j *judge) books() {
	s := j.snapshot
	if j.reconciled.SupplyIsUnbooked {
		j.standing("P3", Unbooked, protocol.Brindle, "the supply is %s, and the bridge's own mints and burns add up to %s", s.Supply, s.BookedSupply)
	}
	switch {
	case j.Shortfall > 0 && j.reconciled.Unbooked > 0:
		j.standing("P3", Shortfall, protocol.Ashgrove, "the Escrow is %s short of the supply, what is in flight and what it owes", j.Shortfall)
	case j.Shortfall > 0:
		j.standing("P3", Shortfall, protocol.Ashgrove, "the Escrow is %s short of the %s that it has booked", j.Shortfall, s.Booked)
	case j.reconciled.Unbooked > 0:
		j.standing("P3", Unbooked, protocol.Ashgrove, "the claims are covered only by %s that the Escrow was given, and that no refill has booked", j.reconciled.Unbooked)
	}
	if f := j.Forwarder; f != nil && f.Shortfall > 0 {
		j.standing("P2", ForwarderShort, protocol.Ashgrove, "the Forwarder %s is %s short of the %s in onward transfers that wait there",
			s.contracts[protocol.Ashgrove].Forwarder, f.Shortfall, f.Waiting)
	}
	if j.Ashgrove.WindingDown && j.Ratio == nil {
		j.standing("P3", Unshared, protocol.Ashgrove, "a wind-down has begun, and the Vault cannot resume until the loss is shared")
	}
}

// openingShortfall works the balance and the supply back from the state through a replay's logs, which no hash covers, and
// returns by how much they leave the bridge short at its deployment. A takeover has both from version 1.
func (s *Snapshot) openingShortfall() protocol.Amount {
	if _, isTakeover := s.contracts.Deployment().TakenOver(); isTakeover {
		return 0
	}
	balance, supply := int64(s.Balance)-s.Ledgers[protocol.Ashgrove].Replayed.Change, int64(s.Supply)-s.Ledgers[protocol.Brindle].Replayed.Change
	return protocol.Amount(max(supply-balance, 0))
}

// replays checks P3 at the earlier blocks. Backing minus supply minus in flight can fall only through an unbacked delivery or a
// change that no transfer explains. So if a replay finds neither, a bridge that started backed was backed at every height.
func (j *judge) replays() {
	if !j.Full {
		return
	}
	for _, ledger := range j.snapshot.Ledgers {
		what := [...]string{protocol.Ashgrove: "the Escrow's balance fell", protocol.Brindle: "mints raised the supply"}[ledger.Side]
		for _, block := range slices.Sorted(maps.Keys(ledger.Replayed.Unexplained)) {
			text := fmt.Sprintf("%s by %s more than the bridge's transfers explain", what, ledger.Replayed.Unexplained[block])
			j.add(ledger.Side, Finding{Promise: "P3", Kind: Unexplained, Place: history.Place{Block: block}, Text: text}, j.reconciled.IsBacked())
		}
	}
	minter := j.snapshot.Ledgers[protocol.Brindle]
	for _, repayment := range minter.Replayed.Unfilled {
		place, text := history.Place{Block: repayment.Block, Tx: repayment.Tx}, repayment.String()+", and the nodes have no log of such a fill"
		j.add(protocol.Brindle, Finding{Promise: "P1", Kind: Unfilled, Place: place, Text: text}, repayment.Block < max(minter.Status.RepairedAt, minter.Status.CorrectedAt))
	}
	if short := j.snapshot.openingShortfall(); short > 0 && j.reconciled.IsBacked() {
		text := fmt.Sprintf("the backing fell by at least %s in a block whose logs do not show it, or the bridge opened that much short", short)
		j.add(protocol.Ashgrove, Finding{Promise: "P3", Kind: Unexplained, Place: history.Place{Block: j.snapshot.contracts[protocol.Ashgrove].DeployedAt}, Text: text}, true)
	}
}
