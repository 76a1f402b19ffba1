package store

import (
	"cmp"
	"context"
	"math/big"
	"slices"
	"time"

	"trestle.example/trestle/internal/plumbing/webhook"
)

// gateway_aside has the requests that a webhook's sender has set aside. They hold up no pruning. A request is not due while
// an earlier one has any of its subjects. The columns webhook and subject hold 8 bytes of a hash.
var asideMigration = migration{statements: `
CREATE TABLE gateway_aside (webhook BIGINT, place BIGINT, since BIGINT NOT NULL, due BIGINT NOT NULL, body BYTEA NOT NULL, PRIMARY KEY (webhook, place));
CREATE INDEX gateway_aside_by_due ON gateway_aside (webhook, due) WHERE due <> 0;
CREATE TABLE gateway_aside_subjects (webhook BIGINT, subject BIGINT, place BIGINT, name BYTEA NOT NULL, PRIMARY KEY (webhook, subject, place));
CREATE INDEX gateway_aside_subjects_by_place ON gateway_aside_subjects (webhook, place);
`}

// A request that fails again waits for as long as it has been aside, within these bounds.
const leastAsideWait, mostAsideWait = 4 * time.Second, time.Minute

func (f *Feed) key() int64 { return shortOfText(f.name) }

// Behind takes the subjects of the events of a round, and sets the bit of each that a request which is aside has.
// Until the next Save it returns the same bits on any replica, even if that request is taken, since they shape the round's requests.
func (f *Feed) Behind(ctx context.Context, subjects []string) (*big.Int, error) {
	if recorded := f.stored.Load().Behind; recorded != nil || !f.mayHaveAside.Load() {
		return cmp.Or(recorded, new(big.Int)), nil
	}
	behind, err := reading(ctx, f.db.base, func(t *session) (*big.Int, error) {
		names, err := column[[]byte](t, "SELECT name FROM gateway_aside_subjects WHERE subject = ANY($1) AND webhook = $2", mapped(subjects, shortOfText), f.key())
		isHeld, behind := map[string]bool{}, new(big.Int)
		for _, name := range names {
			isHeld[string(name)] = true
		}
		for i, subject := range subjects {
			if isHeld[subject] {
				behind.SetBit(behind, i, 1)
			}
		}
		return behind, err
	})
	if err != nil || behind.Sign() == 0 { // Only a Save sets requests aside, so no bit can be set later.
		return behind, err
	}
	return behind, f.write(ctx, func(_ *session, h *hook) error {
		h.Behind = behind
		return nil
	})
}

// SaveExcept is Save, and also keeps some requests that the webhook has yet to take. It may be repeated.
func (f *Feed) SaveExcept(ctx context.Context, position int64, aside []webhook.Kept) error {
	return f.write(ctx, func(t *session, h *hook) error {
		isRepeat := h.Position == position
		if h.Position, h.Round, h.Behind = position, 0, nil; isRepeat || len(aside) == 0 {
			return nil
		}
		f.mayHaveAside.Store(true)
		last, err := column[int64](t, "SELECT place FROM gateway_aside WHERE webhook = $1 ORDER BY place DESC LIMIT 1", f.key())
		var requests, subjects []row
		places := make([]int64, len(aside))
		for i, kept := range aside {
			places[i] = cmp.Or(last...) + int64(i) + 1
			requests = append(requests, row{[]int64{f.key(), places[i], t.now, 0}, kept.Request})
			for _, subject := range slices.Compact(slices.Clone(kept.Subjects)) {
				subjects = append(subjects, row{[]int64{f.key(), shortOfText(subject), places[i]}, []byte(subject)})
			}
		}
		t.insert("gateway_aside", requests, "")
		t.insert("gateway_aside_subjects", subjects, "ON CONFLICT DO NOTHING")
		f.makeDue(t, places)
		return err
	})
}

// makeDue passes over those of some requests that an earlier one holds up.
func (f *Feed) makeDue(t *session, places []int64) {
	t.exec(`UPDATE gateway_aside SET due = 1 WHERE place = ANY($1) AND webhook = $2 AND due = 0 AND NOT EXISTS (
		SELECT 1 FROM gateway_aside_subjects own WHERE own.webhook = $2 AND own.place = gateway_aside.place
		AND own.place > (SELECT min(place) FROM gateway_aside_subjects WHERE webhook = $2 AND subject = own.subject))`, places, f.key())
}

// Due implements webhook.Keeper.
func (f *Feed) Due(ctx context.Context, most int) ([]webhook.Kept, error) {
	if !f.mayHaveAside.Load() {
		return nil, nil
	}
	return reading(ctx, f.db.base, func(t *session) (due []webhook.Kept, _ error) {
		scan := func(rows scanner) error {
			due = append(due, webhook.Kept{})
			return rows.Scan(&due[len(due)-1].Place, &due[len(due)-1].Request)
		}
		const query = "SELECT place, body FROM gateway_aside WHERE webhook = $1 AND due <> 0 AND "
		t.queue(scan, query+"due <= $2 ORDER BY due LIMIT $3", f.key(), t.now, most)
		t.queue(scan, query+"due > $2 ORDER BY due LIMIT $3", f.key(), t.now+2*mostAsideWait.Microseconds(), most) // The clock has gone back.
		err := t.flush()
		return due[:min(len(due), most)], err
	})
}

// Tried implements webhook.Keeper.
func (f *Feed) Tried(ctx context.Context, taken, failed []int64) error {
	return f.write(ctx, func(t *session, _ *hook) error {
		t.exec(`UPDATE gateway_aside SET due = $3 + CASE WHEN $3 - since < $4 THEN $4 WHEN $3 - since > $5 THEN $5 ELSE $3 - since END
			WHERE place = ANY($1) AND webhook = $2`, failed, f.key(), t.now, leastAsideWait.Microseconds(), mostAsideWait.Microseconds())
		freed, err := column[int64](t, "SELECT subject FROM gateway_aside_subjects WHERE place = ANY($1) AND webhook = $2", taken, f.key())
		if err != nil {
			return err
		}
		t.exec("DELETE FROM gateway_aside WHERE place = ANY($1) AND webhook = $2", taken, f.key())
		t.exec("DELETE FROM gateway_aside_subjects WHERE place = ANY($1) AND webhook = $2", taken, f.key())
		return f.makeNextDue(t, freed)
	})
}

// Hasten implements webhook.Keeper.
func (f *Feed) Hasten(ctx context.Context) error {
	return f.write(ctx, func(t *session, _ *hook) error {
		t.exec("UPDATE gateway_aside SET due = $2 WHERE webhook = $1 AND due <> 0 AND due > $2", f.key(), t.now)
		return nil
	})
}

// Shrink implements webhook.Keeper.
func (f *Feed) Shrink(ctx context.Context, rest webhook.Kept) error {
	isLeft := map[int64]bool{}
	for _, subject := range rest.Subjects {
		isLeft[shortOfText(subject)] = true
	}
	return f.write(ctx, func(t *session, _ *hook) error {
		freed, err := column[int64](t, "SELECT subject FROM gateway_aside_subjects WHERE place = $1 AND webhook = $2", rest.Place, f.key())
		if err != nil {
			return err
		}
		freed = slices.DeleteFunc(freed, func(subject int64) bool { return isLeft[subject] })
		t.exec("UPDATE gateway_aside SET body = $3 WHERE place = $1 AND webhook = $2", rest.Place, f.key(), rest.Request)
		t.exec("DELETE FROM gateway_aside_subjects WHERE subject = ANY($1) AND webhook = $2 AND place = $3", freed, f.key(), rest.Place)
		return f.makeNextDue(t, freed)
	})
}

// makeNextDue is makeDue for the first request of each of some subjects.
func (f *Feed) makeNextDue(t *session, subjects []int64) error {
	next, err := column[int64](t, "SELECT min(place) FROM gateway_aside_subjects WHERE subject = ANY($1) AND webhook = $2 GROUP BY subject", subjects, f.key())
	f.makeDue(t, next)
	return err
}
