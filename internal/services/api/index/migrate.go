package index

import (
	"errors"
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// fillOwing leaves out the debts that were pruned, which were paid in full before the horizon.
// It also lacks the payments of version 1's debts, whose amounts were not stored.
var fillOwing = fmt.Sprintf(`
INSERT INTO @owing SELECT creditor, block, MAX(time), %d, SUM(amount), SUM(amount) FROM (
	SELECT creditor, payout - payout %% %d AS block, high - low AS amount,
		(SELECT c.time FROM @consumed c WHERE c.pos >= l.payout ORDER BY c.pos LIMIT 1) AS time
	FROM @lines l WHERE since = payout) parked GROUP BY creditor, block;
INSERT INTO @owing SELECT l.creditor, s.pos, s.time, s.kind, SUM(s.amount), SUM(s.amount)
	FROM @settlements s JOIN @lines l ON l.since = s.payout WHERE NOT s.inherited GROUP BY l.creditor, s.pos, s.time, s.kind;`,
	bridge.DebtParked, 1<<ordinalBits)

// migrate brings an earlier version up to this one. Version 18 only adds tables for what 17 could not index.
func (t *session) migrate(from int) error {
	if from == 16 {
		if err := t.migrateFrom16(); err != nil {
			return err
		}
	}
	_, err := t.tx.ExecContext(t.ctx, t.pool.adapt(withPrefix(routesSchema)))
	return err
}

// migrateFrom16 adds what statements and filters need, and changes nothing that was stored. The fees of the blocks that are
// indexed already stay unknown, and the sheets are made as usual.
func (t *session) migrateFrom16() error {
	if _, err := t.tx.ExecContext(t.ctx, t.pool.adapt(withPrefix(booksSchema+fillOwing))); err != nil {
		return err
	}
	for _, side := range protocol.Sides {
		history, err := t.summaries(side, 1)
		if err == nil && len(history) > 0 {
			err = t.saveTariff(tariff{After: PosOf(side, 0)})
		}
		if err := errors.Join(err, t.clearStaged(side)); err != nil { // Staged logs lack the changes of fees.
			return err
		}
	}
	_, err := t.entries(selectAfter[orphanedTable], func(e *entry) bool {
		t.unposted = appendRarePostings(t.unposted, byOrphaned, e)
		return false
	}, 0, endOf(protocol.Brindle), int64(math.MaxInt64))
	return errors.Join(err, t.post())
}

// wereMigratedAfter reports whether version 16 may have indexed blocks from a time on. Its tariff is the only one without an end.
func (all tariffs) wereMigratedAfter(unix uint64) bool {
	return len(all) > 0 && all[0].End == common.Address{} && (len(all) == 1 || all[1].Time >= unix)
}
