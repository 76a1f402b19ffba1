package index

import (
	"database/sql"
	"math"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/gather"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Transfer is the description of a transfer, with what only the index knows.
type Transfer struct {
	transfer.Transfer
	// FeeWei is nil for a refund, and if the index does not know the fee.
	FeeWei *big.Int
	// IsLate means that it, or its refund, has been final for over LateAfter and is not delivered. An onward burn
	// is late if either leg is, or if it has been in the Forwarder for that long.
	IsLate bool

	// unqueued has the facts of a transaction that is in no outbox.
	unqueued *transfer.Facts
	// isPruned means that it has ended, and that its second route no longer has how.
	isPruned bool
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

// Describe returns the transfer of a transaction that is in no outbox.
func Describe(facts transfer.Facts) *Transfer {
	return &Transfer{Transfer: transfer.Describe(facts), unqueued: &facts}
}

// FailedIn adds the fact that a transaction, which is in no outbox, is in a block up to tip. A reorg could still make it a
// transfer of any lane, so it needs the last lane's confirmations.
func (t *Transfer) FailedIn(block uint64, tip *Summary) *Transfer {
	facts := *t.unqueued
	facts.Inclusion = transfer.Reverted
	facts.Source = tip.txIn(block, facts.Source.Hash, protocol.Lanes-1)
	failed := Describe(facts)
	failed.Route, failed.To = t.Route, t.To
	return failed
}

var (
	selectVoidWords = prepare("SELECT DISTINCT word FROM @voids WHERE side = $1 AND lane = $2 AND word >= $3 ORDER BY word")
	selectVoids     = prepare("SELECT pos, bits FROM @voids WHERE side = $1 AND lane = $2 AND word = $3 AND pos < $4 ORDER BY pos DESC LIMIT 1")

	selectLastDelivery = prepareBoth(
		"SELECT delivered FROM @voids WHERE pos = $2 AND delivered > $1", "SELECT pos FROM @consumed WHERE pos > $1 AND pos < $2 ORDER BY pos DESC LIMIT 1")
)

// describe joins an outbox's entry with what the other ledger has done about it. The error is ErrMayLag if that is in doubt.
func (s *Snapshot) describe(row found) (t *Transfer, err error) {
	source := row.Pos.Side()
	r := &records{Snapshot: s, entry: row.Sent, inbox: source.Other()}
	sent := gather.Sent{
		Entry: row.Entry, Lane: row.Lane, Number: row.Number, Tx: s.txAt(row.Place, row.Lane), Owner: row.Owner, Ref: row.Ref, Offer: row.Offer, Fee: row.Fee,
	}
	if row.orphaned {
		t, err = r.describeOrphan(&sent)
	} else {
		t, err = r.describeQueued(&sent)
	}
	if err != nil {
		return nil, err
	}
	if s.isVersion1 {
		s.doubt(t, r.isUnknown)
	}
	return t, nil
}

func (r *records) describeQueued(sent *gather.Sent) (_ *Transfer, err error) {
	t, source := new(Transfer), r.inbox.Other()
	if t.Transfer, err = gather.Describe(r.ctx, r.way(source), sent, r); err != nil {
		return nil, err
	}
	switch t.IsLate, t.isPruned = r.isRefundLate && t.Refund != nil || r.isLegLate, r.isLegPruned; {
	case r.isVersion1 || t.Ended():
	case t.Destination == nil:
		t.IsLate = r.isLate(r.entry)
	case t.Reason == transfer.ForForward || t.Reason == transfer.ForReturn:
		t.IsLate = r.isLateSince(t.Destination.Time)
	}
	if t.Stage == transfer.Held && !sent.Tx.Confirmations.Reached() {
		err = r.checkLag(source, sent.Lane)
	}
	if err == nil && sent.Kind == protocol.OnwardDeposit {
		t.FirstLeg, err = r.firstLegOf(r.entry)
	}
	if err == nil {
		t.FeeWei, err = r.feeOf(r.entry)
	}
	return t, err
}

func (r *records) describeOrphan(sent *gather.Sent) (*Transfer, error) {
	way := r.way(r.inbox.Other())
	f := sent.Facts(way.Direction)
	f.Inclusion, f.Source = transfer.Orphaned, transfer.Tx{Hash: sent.Tx.Hash}
	var payer Sent
	var err error
	if sent.Ref != (common.Hash{}) {
		payer, err = r.payerOf(*r.entry)
	}
	lot, isFast := sent.Lot()
	if again, _ := payer.Lot(); err == nil && isFast && again.ID != lot.ID { // Otherwise the fill is that deposit's.
		f.Fill, err = r.Fill(r.ctx)
	}
	f.PaidBy = payer.Tx
	return &Transfer{Transfer: way.Describe(&f), unqueued: &f}, err
}

// payerOf returns the entry that paid an orphan's reference in its place, or zero.
func (s *Snapshot) payerOf(orphan Sent) (first Sent, _ error) {
	list := LabelledBy(orphan.Ref, orphan.Owner)[0]
	note := func(entries []*entry) {
		for _, e := range entries {
			if e.Pos.Side() == orphan.Pos.Side() && (first.Pos == 0 || e.Pos < first.Pos) {
				first = e.Sent
			}
		}
	}
	if s.isVersion1 {
		entries, err := s.entries(list.version1[sentTable], list.selects, append([]any{int64(math.MaxInt64), 0, math.MaxInt32}, list.args...)...)
		note(entries)
		return first, err
	}
	err := s.search(list.key, maxTime, math.MaxInt64, func(p posting) (bool, error) {
		entries, err := s.entries(selectSentRun, list.selects, int64(p.pos), int64(p.time))
		note(entries)
		return true, err
	})
	return first, err
}

// Clock converts a ledger's time.
func Clock(unix uint64) time.Time { return time.Unix(int64(unix), 0).UTC() }

func (s *Snapshot) txAt(place Place, lane int) transfer.Tx {
	tx := s.head(place.Pos.Side()).txIn(place.Pos.Block(), place.Tx, lane)
	if place.Time != 0 {
		tx.Time = Clock(place.Time)
	}
	return tx
}

// txIn counts the confirmations of a transaction in an ancestor. One that has had all of them keeps them.
func (m *Summary) txIn(block uint64, hash common.Hash, lane int) transfer.Tx {
	tx := transfer.NewTx(hash, block, m.Number, m.State.Finality().Required(lane, block))
	if 0 < block && block <= m.WasFinal[lane] {
		tx.Confirmations.Have = tx.Confirmations.Need
	}
	return tx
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
