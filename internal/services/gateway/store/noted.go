package store

import (
	"context"
	"fmt"
	"slices"

	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/services/gateway/payment"
)

func noteFormat(c *coder, n *note) { c.array(n[:]) }

// SaveNotes stores what some lost links have noted, which are newest first. It may be repeated.
func (s *Store) SaveNotes(ctx context.Context, links []reads.LoggedLink) error {
	var rows []row
	var refused []note
	isTaken := map[int64]bool{}
	for _, link := range links {
		refusals, others := splitNotes(link.Notes)
		refused = append(refused, refusals...)
		for _, n := range others {
			for _, id := range [...]int64{short(n[:]), short(n.orderMark())} {
				if !isTaken[id] {
					isTaken[id] = true
					rows = append(rows, row{[]int64{id, int64(link.Block)}, encodeRow(noteFormat, &n)})
				}
			}
		}
	}
	if len(rows)+len(refused) == 0 {
		return nil
	}
	return s.write(ctx, func(t *session) error {
		t.restoreRefusals(refused)
		t.state.HasNotes = t.state.HasNotes || len(rows) > 0
		t.insert("gateway_notes", rows, "ON CONFLICT (id) DO UPDATE SET block = excluded.block, body = excluded.body WHERE excluded.block > gateway_notes.block")
		return nil
	})
}

// notesByID is some of the notes that recoveries have read, by the IDs of their keys and by their orderMarks.
type notesByID map[int64]note

func (all notesByID) of(p Payment) (_ note, isNoted bool) {
	n, isNoted := all[short(p.ID[:])]
	return n, isNoted
}

// notesOf makes no query if there are no notes at all.
func notesOf[P interface{ noteIDs() []int64 }](t *session, of ...P) (notesByID, error) {
	if !t.state.HasNotes {
		return nil, nil
	}
	found := notesByID{}
	return found, t.each(func(rows scanner) error {
		var id int64
		var body []byte
		var n note
		if err := rows.Scan(&id, &body); err != nil {
			return err
		}
		err := decode(noteFormat, body, &n)
		found[id] = n
		return err
	}, "SELECT id, body FROM gateway_notes WHERE id = ANY($1)", slices.Concat(mapped(of, P.noteIDs)...))
}

func (p Payment) noteIDs() []int64 {
	twin := p.respelled().ID
	mark := p.orderMark()
	if p.Request.LedgerReference != "" {
		mark = p.textMark()
	}
	return []int64{short(p.ID[:]), short(twin[:]), short(mark)}
}

// recall is recognise for a key that has a note.
func (all notesByID) recall(c *candidate) bool {
	if len(all) == 0 {
		return false
	}
	n, isNoted := all.of(c.Payment)
	switch {
	case !isNoted:
		if _, isNoted = all.of(c.respelled()); isNoted {
			c.Refusal = c.errRespelled()
		}
	case n.isOf(c.Payment):
		c.takeAsRetry(n.hasOwnID())
		if c.was = n.fate(c.Payment); c.was == payment.WasFoundPaid { // The ledger shows that again.
			c.was = payment.WasAccepted
		}
	default:
		c.Refusal = fmt.Errorf("%w, which the database has lost", ErrConflict)
	}
	return isNoted
}

// notedFates returns, by Seq, what recoveries have read of some payments. An order that a backup has in a batch comes to its end without
// having met its note.
func (t *session) notedFates(seqs []int64) (map[int64]payment.Fate, error) {
	if !t.state.HasNotes || len(seqs) == 0 {
		return nil, nil
	}
	stored, err := t.selectPayments("seq = ANY($1)", seqs)
	if err != nil {
		return nil, err
	}
	notes, err := notesOf(t, stored...)
	fates := map[int64]payment.Fate{}
	for _, p := range stored {
		if n, isNoted := notes.of(p); isNoted && n.isOf(p) {
			fates[p.Seq] = n.fate(p)
		}
	}
	return fates, err
}

// restore brings a payment back to its fate.
func (t *session) restore(p Payment, was payment.Fate) error {
	return t.tell(p, payment.Recalled{Fate: was, Now: timeOf(t.now)}, nil)
}

// EndRecovered gives a payment that is in no batch the fate of its note.
func (s *Store) EndRecovered(ctx context.Context, id ID) error {
	return s.write(ctx, func(t *session) error {
		p, _, err := t.get(id)
		if err != nil {
			return err
		}
		notes, err := notesOf(t, p)
		if err != nil {
			return err
		}
		// A withheld order may still await a link, which masks its end. Its event must then wait too.
		held, err := column[int64](t, "SELECT seq FROM gateway_unwitnessed WHERE seq = $1", p.Seq)
		if err != nil {
			return err
		}
		t.isReview = len(held) > 0
		n, _ := notes.of(p)
		return t.restore(p, n.fate(p))
	})
}
