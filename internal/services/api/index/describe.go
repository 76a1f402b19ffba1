package index

import (
	"database/sql"
	"fmt"
	"math"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Transfer is the description of a transfer, together with the times of its transactions.
type Transfer struct {
	transfer.Transfer
	SentAt, DeliveredAt time.Time
	// Back is Refund, with its times.
	Back *Transfer
	// IsVersion1 marks a transfer of the bridge that was taken over. This bridge gives its ID to another.
	IsVersion1 bool
	// FeeGwei is nil for a refund, and if the index does not know the fee.
	FeeGwei *uint64
	// IsLate means that it, or its refund, has been final for over LateAfter and is not delivered.
	IsLate bool

	facts     transfer.Facts
	isUnknown bool // what became of its debt
}

// Final reports that the transfer has ended, so deep that no reorg is expected to undo that.
func (t *Transfer) Final() bool { return t.Stage != Unknown && t.Transfer.Final() }

// Explain says where the money is, and what comes next.
func (t *Transfer) Explain(deployment protocol.Deployment) string {
	if t.Stage == Unknown {
		return "It was sent before the bridge was upgraded, and the records of that time do not show how it ended. " +
			"Check the recipient's token transfers, and what the Escrow owes it."
	}
	return t.Transfer.Explain(deployment)
}

// Describe returns the transfer that has those facts.
func Describe(facts transfer.Facts) *Transfer {
	return &Transfer{Transfer: transfer.Describe(facts), facts: facts}
}

// FailedIn adds the fact that a transaction, which is in no outbox, is in a block up to tip. A reorg could still make it a
// transfer of any lane, so it needs the last lane's confirmations.
func (t *Transfer) FailedIn(block uint64, tip *Summary) *Transfer {
	facts := t.facts
	facts.Inclusion = transfer.Reverted
	facts.Source = tip.txIn(block, facts.Source.Hash, protocol.Lanes-1)
	return Describe(facts)
}

var (
	selectVoidWords = prepare("SELECT DISTINCT word FROM @voids WHERE side = $1 AND lane = $2 AND word >= $3 ORDER BY word")
	selectVoids     = prepare("SELECT pos, bits FROM @voids WHERE side = $1 AND lane = $2 AND word = $3 AND pos < $4 ORDER BY pos DESC LIMIT 1")

	selectLastDelivery = prepareBoth(
		"SELECT delivered FROM @voids WHERE pos = $2 AND delivered > $1", "SELECT pos FROM @consumed WHERE pos > $1 AND pos < $2 ORDER BY pos DESC LIMIT 1")
	selectRewound = prepare(`SELECT DISTINCT tx, outcome FROM @rewound
		WHERE recipient = $1 AND sender = $2 AND amount = $3 AND kind = $4 AND repair > $5 AND repair < $6`)
)

// describe joins an outbox's entry with what the other ledger has done about it. The error is ErrMayLag if that is in doubt.
func (s *Snapshot) describe(row found) (*Transfer, error) {
	t, err := s.gather(row)
	if err == nil && s.isVersion1 {
		s.doubt(t)
	}
	return t, err
}

func (s *Snapshot) gather(row found) (t *Transfer, err error) {
	source := row.Pos.Side()
	t = new(Transfer)
	f := transfer.Facts{ID: transfer.ID{Direction: source.Outbound(), Lane: row.Lane, Number: row.Number}, Entry: row.Entry, Owner: row.Owner, Ref: row.Ref}
	if row.orphaned {
		f.Inclusion, f.Source.Hash = transfer.Orphaned, row.Tx
		if row.Ref != (common.Hash{}) {
			f.PaidBy, err = s.payerOf(*row.Sent)
		}
		return Describe(f), err
	}
	if f.Diverged, err = s.hasDiverged(source, row.Lane); err != nil {
		return nil, err
	}
	inbox := s.Tips[source.Other()]
	f.Threshold, f.Paused, f.WindingDown = uint64(inbox.State.Threshold), inbox.State.Paused, inbox.State.WindingDown
	f.Source, t.SentAt = s.txAt(row.Place, row.Lane), Clock(row.Time)

	var consumed *Consumed
	if !s.isRewound(source.Other(), row.Lane, row.Number) {
		if consumed, err = s.consumed(source.Other(), row.Lane, row.Number); err != nil {
			return nil, err
		}
	}
	if consumed != nil {
		err = s.addDelivery(&f, t, *consumed)
	} else {
		err = s.addWait(&f, *row.Sent)
	}
	if err != nil {
		return nil, err
	}
	if t.Transfer, t.facts = transfer.Describe(f), f; t.Refund == nil {
		t.Back = nil // A held deposit's may be its twin's.
		t.IsLate = !s.isVersion1 && !t.Ended() && s.isLate(row.Sent)
	} else {
		t.IsLate = t.Back.IsLate
	}
	if t.Stage == transfer.Held && !f.Confirmed() {
		if err := s.checkLag(source, row.Lane); err != nil {
			return nil, err
		}
	}
	t.FeeGwei, err = s.feeOf(row.Sent)
	return t, err
}

// payerOf returns the transaction that paid an orphan's reference in its place, or zero.
func (s *Snapshot) payerOf(orphan Sent) (common.Hash, error) {
	list, first := LabelledBy(orphan.Ref, orphan.Owner)[0], Place{Pos: math.MaxInt64}
	note := func(entries []*entry) {
		for _, e := range entries {
			if e.Pos.Side() == orphan.Pos.Side() && e.Pos < first.Pos {
				first = e.Place
			}
		}
	}
	if s.isVersion1 {
		entries, err := s.entries(list.version1[sentTable], list.selects, append([]any{int64(math.MaxInt64), 0, math.MaxInt32}, list.args...)...)
		note(entries)
		return first.Tx, err
	}
	err := s.search(list.key, maxTime, math.MaxInt64, func(p posting) (bool, error) {
		entries, err := s.entries(selectSentRun, list.selects, int64(p.pos), int64(p.time))
		note(entries)
		return true, err
	})
	return first.Tx, err
}

// Clock converts a ledger's time.
func Clock(unix uint64) time.Time { return time.Unix(int64(unix), 0).UTC() }

func (s *Snapshot) txAt(place Place, lane int) transfer.Tx {
	return s.head(place.Pos.Side()).txIn(place.Pos.Block(), place.Tx, lane)
}

// txIn counts the confirmations of a transaction in an ancestor. One that has had all of them keeps them.
func (m *Summary) txIn(block uint64, hash common.Hash, lane int) transfer.Tx {
	tx := transfer.NewTx(hash, block, m.Number, m.State.Finality().Required(lane, block))
	if 0 < block && block <= m.WasFinal[lane] {
		tx.Confirmations.Have = tx.Confirmations.Need
	}
	return tx
}

// addDelivery gathers the facts about an entry whose number the inbox has consumed. It also sets t.DeliveredAt and t.Back.
func (s *Snapshot) addDelivery(f *transfer.Facts, t *Transfer, consumed Consumed) (err error) {
	f.Delivery = &transfer.Delivery{Entry: consumed.Entry, Tx: s.txAt(consumed.Place, consumed.Lane), Outcome: consumed.Outcome}
	if consumed.Entry != f.Entry {
		return nil
	}
	t.DeliveredAt = Clock(consumed.Time)
	switch {
	case consumed.Outcome == protocol.Voided:
		return s.addCopies(f, consumed.Pos)
	case consumed.Outcome == protocol.Parked:
		return s.addFate(f, t, consumed)
	case consumed.Kind != protocol.Deposit:
		f.Delivery.PaidOut, err = s.paidOut(nil, 0, consumed.Amount, consumed.Pos)
	case consumed.Outcome.Skipped():
		if t.Back, err = s.byID(transfer.ID{Direction: protocol.Payouts, Lane: consumed.Lane, Number: consumed.Refund}); err != nil {
			return err
		}
		if t.Back == nil {
			return fmt.Errorf("the index lacks the refund of %s; rebuild it as docs/api.md says", f.ID)
		}
		f.Delivery.Refund = new(t.Back.Transfer)
	}
	return err
}

// addCopies finds the repair that voided an entry before the given key, and the deliveries that carried the entry out. It looks among
// those that the repair rewound.
func (s *Snapshot) addCopies(f *transfer.Facts, before Pos) error {
	lastDelivery, repair, err := s.voidedBy(f.ID.Lane, f.ID.Number, before)
	if f.Repair = s.txAt(Place{Pos: repair}, protocol.Lanes-1); lastDelivery != 0 {
		f.Copies, err = selectAll(s.session, selectRewound, scanCopy,
			f.Entry.Recipient[:], f.Entry.Sender[:], int64(f.Entry.Amount), int64(f.Entry.Kind), lastDelivery, repair)
	}
	return err
}

func scanCopy(rows *sql.Rows) (c transfer.Copy, err error) {
	err = rows.Scan(&c.Tx, &c.Outcome)
	return c, err
}

// voidedBy finds the repair that voided a number before the given key, and the last delivery before that repair. Either is zero if
// there is none. Repairs with no delivery between them count as parts of one repair.
func (t *session) voidedBy(lane int, number uint64, before Pos) (lastDelivery, repair Pos, err error) {
	inbox := before.Side()
	word, bit := t.markOf(number)
	for { // A later repair may have written the same word again, for the sake of other entries.
		var bits common.Hash
		if _, err := t.scan(selectVoids, []any{inbox, lane, int64(word), before}, &before, &bits); err != nil {
			return 0, 0, err
		}
		if bits.Big().Bit(bit) == 0 {
			break
		}
		repair = before
	}
	_, err = t.scan(selectLastDelivery, []any{PosOf(inbox, 0), repair}, &lastDelivery)
	return lastDelivery, repair, err
}

// addWait gathers the facts about an entry that the inbox has not reached.
func (s *Snapshot) addWait(f *transfer.Facts, sent Sent) (err error) {
	destination := sent.Pos.Side().Other()
	f.MarkedVoid, err = s.isVoid(destination, sent.Lane, sent.Number)
	switch {
	case err != nil:
	case f.MarkedVoid:
		err = s.addCopies(f, endOf(destination))
	case f.Confirmed() && !f.Diverged:
		f.Signatures = s.Signatures(f.ID)
		if f.Signed() {
			f.Obstacle, err = s.obstacle(sent)
		}
	}
	return err
}

// obstacle returns what blocks the delivery of a signed entry in a lane that fits, if anything does.
func (s *Snapshot) obstacle(sent Sent) (_ transfer.Reason, err error) {
	source := sent.Pos.Side()
	tip := s.Tips[source.Other()]
	inbox := tip.State
	cursor, front := inbox.Cursors[sent.Lane], &s.fronts[source][sent.Lane]
	if *front == nil {
		if *front, err = s.sent(source, sent.Lane, cursor.Count+1); err != nil {
			return "", err
		}
	}
	if *front == nil {
		return "", fmt.Errorf("the index lacks entry %d of lane %d of %s; rebuild it as docs/api.md says", cursor.Count+1, sent.Lane, source)
	}

	needed := sent.Ahead + sent.Amount - (*front).Ahead
	// Deadlines are nearly in order, so the first and the last stand for all.
	hasExpired := sent.Kind == protocol.Deposit && max(sent.Detail, (*front).Detail) < tip.Time
	blocker := func() transfer.Reason {
		room, lack := tip.RoomFor(source.Other(), sent.Lane, needed, hasExpired)
		if lack == "" && needed > room {
			return transfer.ForCap
		}
		return lack
	}
	if blocker() == "" || inbox.Epoch == 0 {
		return blocker(), nil
	}
	voids, err := s.waitingVoids(source, sent.Lane, cursor.Count)
	for _, void := range voids {
		if void.Number < sent.Number {
			needed -= void.Amount // A void entry takes no room.
		}
	}
	return blocker(), err
}

// waitingVoids returns the void entries after a lane's cursor. Its cost depends on the repair, and not on the backlog.
func (s *Snapshot) waitingVoids(source protocol.Side, lane int, cursor uint64) ([]Sent, error) {
	if known := s.voidsAhead[source][lane]; known != nil {
		return known, nil
	}
	words, err := selectAll(s.session, selectVoidWords, func(rows *sql.Rows) (word int64, err error) {
		err = rows.Scan(&word)
		return word, err
	}, source.Other(), lane, int64(protocol.ChunkOf(cursor+1)))
	voids := []Sent{}
	for _, word := range words {
		first := protocol.ChunkSize * uint64(word)
		entries, err := s.numbered(sentTable, source, lane, max(cursor, first)+1, first+protocol.ChunkSize, endOf(source))
		for i := 0; err == nil && i < len(entries) && entries[i] != nil; i++ {
			var void bool
			if void, err = s.isVoid(source.Other(), lane, entries[i].Number); void {
				voids = append(voids, entries[i].Sent)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	s.voidsAhead[source][lane] = voids
	return voids, err
}
