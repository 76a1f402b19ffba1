package store

import (
	"context"
	"fmt"
	"slices"
)

// Notes stand in for the rivals that a database has lost, until their requests are sent again.

// checkOrder refuses an order that a lost request had under another key.
func (all notesByID) checkOrder(c *candidate) error {
	if len(all) == 0 || c.isRecalled || c.Request.Order == nil {
		return nil
	}
	if _, isNoted := all[short(c.orderMark())]; isNoted {
		return fmt.Errorf("%w: the database has lost that payment, so send it again under its own key", ErrReferenceInUse)
	}
	return nil
}

// AwaitingReplacement reports, by Seq, which of some orders a lost one has replaced, and may have been paid in place of.
// That holds until the replacement is back and has ended unpaid, or has had the retention to come back.
func (s *Store) AwaitingReplacement(ctx context.Context, orders []Payment) (map[int64]bool, error) {
	return reading(ctx, s, func(t *session) (map[int64]bool, error) {
		if t.state.RecoveredAt == 0 {
			return nil, nil
		}
		rivals, err := t.rivals(orders, mapped(orders, s.claimOf))
		if err != nil {
			return nil, err
		}
		all := slices.Clone(orders)
		for _, others := range rivals {
			all = append(all, others...)
		}
		notes, err := notesOf(t, all...)
		awaiting := map[int64]bool{}
		for _, p := range orders {
			n, _ := notes.of(p)
			awaiting[p.Seq] = n.fate().isReplaced() && !slices.ContainsFunc(rivals[p.Seq], func(rival Payment) bool {
				theirs, isNoted := notes.of(rival)
				return t.slot(rival.Seq).stage.isUnpaid() && isNoted && theirs.fate() < wasReplaced
			})
		}
		return awaiting, err
	})
}
