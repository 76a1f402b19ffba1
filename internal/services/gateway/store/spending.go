package store

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"trestle.example/trestle/protocol"
)

// Spending is what an API key has had accepted in one day, in UTC, on all routes. A payment counts even if it later fails or is cancelled.
type Spending struct {
	Amount protocol.Amount `json:",omitzero"` // from the treasury
	Gas    uint64          `json:",omitzero"` // for customers' orders
	// Refusals counts the keys that were refused. Each takes a row for ever, and gas for its note.
	Refusals int `json:",omitzero"`
}

// spendingMigration gives each API key a row for each day on which it spends. The row's version rises with each change, as the
// state's does. Beside it, a row of version 0 never changes, and keeps two replicas from both making the first.
var spendingMigration = migration{
	statements: `CREATE TABLE gateway_spending (day BIGINT, spender BIGINT, version BIGINT,
	amount BIGINT NOT NULL, gas BIGINT NOT NULL, refusals BIGINT NOT NULL, PRIMARY KEY (day, spender, version))`,
	postgresOnly: "ALTER TABLE gateway_spending SET (vacuum_truncate = false)",
	fill: func(t *session) error {
		var old struct {
			Day   int64
			Spent map[string]Spending
		}
		err := json.Unmarshal(t.stateBody, &old)
		all := allowances{}
		for caller, spent := range old.Spent {
			if all.of("", caller).add(spent, Spending{}); caller != "" && caller[0] != '[' {
				all.of("", WholeAccount).add(spent, Spending{})
			}
		}
		t.saveSpending(old.Day, all)
		return err
	},
}

// sums has a Spending's three numbers as they are stored.
type sums [3]int64

// mostSum is far above any real sum, and so far below the largest number that adding to it cannot overflow.
const mostSum = math.MaxInt64 / 2

func (s Spending) sums() sums {
	return sums{int64(min(uint64(s.Amount), mostSum)), int64(min(s.Gas, mostSum)), int64(s.Refusals)}
}

// allowance is one API key's row as a snapshot had it, and what a commit is to add to it.
type allowance struct {
	version     int64 // or 0, if it had none
	seen, added sums
	// ceiling is how far others may have raised the row meanwhile, for all that is added to stay within its limits.
	ceiling sums
}

// allowances are by spender.
type allowances map[int64]*allowance

func (all allowances) of(account, caller string) *allowance {
	spender := shortOfText(strconv.Quote(account) + caller)
	if all[spender] == nil {
		all[spender] = &allowance{ceiling: sums{mostSum, mostSum, mostSum}}
	}
	return all[spender]
}

// ofKey is that of a submission's API key, whichever account it acts for.
func (all allowances) ofKey(s Submission) *allowance {
	if s.IsOnBehalf {
		return all.of("", s.Caller)
	}
	return all.of(s.Account, s.Caller)
}

// add returns the sums with some more, and reports whether they are within some limits. Only then does it count them.
func (a *allowance) add(more, limits Spending) (total Spending, fits bool) {
	added, ceiling := a.added, a.ceiling
	fits = true
	for i, n := range more.sums() {
		added[i] += n
		if limit := limits.sums()[i]; n != 0 && limit != 0 {
			ceiling[i] = min(ceiling[i], limit-added[i])
			fits = fits && a.seen[i] <= ceiling[i]
		}
	}
	if fits {
		a.added, a.ceiling = added, ceiling
	}
	return Spending{protocol.Amount(a.seen[0] + added[0]), uint64(a.seen[1] + added[1]), int(a.seen[2] + added[2])}, fits
}

// WholeAccount is the spender under which all of an account's API keys are counted together.
const WholeAccount = "[account]"

// spend counts a submission against its caller's limits and its account's, unless it would pass one.
func (t *session) spend(s Submission, day int64, all allowances) error {
	more, isLimited := Spending{Gas: s.Gas}, s.Daily.Gas != 0 || s.AccountDaily.Gas != 0
	if s.Request.Order == nil {
		more, isLimited = Spending{Amount: OrderOf(s.Request).Debit()}, s.Daily.Amount != 0 || s.AccountDaily.Amount != 0
	}
	if isLimited && t.state.ClosedDay == day {
		return ErrLimitsClosed
	}
	key := all.ofKey(s)
	before := *key
	err := key.spend("the API key", more, s.Daily)
	if err == nil && !s.IsRefill && !s.IsPublic {
		if err = all.of(s.Account, WholeAccount).spend("the account", more, s.AccountDaily); err != nil {
			*key = before
		}
	}
	return err
}

// SpendAgain counts some submissions whose payments have been accepted before. By Seq, it returns an error for each that would pass a limit.
// It fails, and counts nothing, if another commit takes the room meanwhile.
func (s *Store) SpendAgain(ctx context.Context, submissions []Submission) (refusals map[int64]error, _ error) {
	ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	err := s.transact(ctx, optimistic, func(t *session) error {
		if err := loadStates(t); err != nil {
			return err
		}
		day, all := t.today(), allowances{}
		for _, one := range submissions {
			all.ofKey(one)
			all.of(one.Account, WholeAccount)
		}
		t.queueSpending(day, all)
		if err := t.flush(); err != nil {
			return err
		}
		refusals = map[int64]error{}
		for _, one := range submissions {
			if err := t.spend(one, day, all); err != nil {
				refusals[one.Seq] = err
			}
		}
		t.beginWriting()
		t.saveSpending(day, all)
		return t.commit(nil)
	})
	return refusals, err
}

func (a *allowance) spend(who string, more, limits Spending) error {
	switch total, fits := a.add(more, limits); {
	case fits:
		return nil
	case more.Gas == 0:
		return fmt.Errorf("%w: %s would have paid %v today (UTC), and may pay %v", ErrLimit, who, total.Amount, limits.Amount)
	default:
		return fmt.Errorf("%w: %s would have sponsored %d gas today (UTC), and may sponsor %d", ErrLimit, who, total.Gas, limits.Gas)
	}
}

// queueSpending asks for the rows of some allowances, in one probe of the index for each.
func (t *session) queueSpending(day int64, all allowances) {
	var keys []int64
	for spender := range all {
		keys = append(keys, day, spender)
	}
	t.queueGiven(func(rows scanner) error {
		var spender int64
		var text string
		if err := rows.Scan(&spender, &text); err != nil {
			return err
		}
		a := all[spender]
		_, err := fmt.Sscan(text, &a.version, &a.seen[0], &a.seen[1], &a.seen[2])
		return err
	}, `SELECT spender, coalesce((SELECT version || ' ' || amount || ' ' || gas || ' ' || refusals FROM gateway_spending s
		WHERE s.day = given.day AND s.spender = given.spender ORDER BY version DESC LIMIT 1), '0 0 0 0') FROM given`, []string{"day", "spender"}, keys)
}

// saveSpending adds to the rows as they are by then. The commit fails as a race if that would pass a limit, since no sum may be NULL.
func (t *session) saveSpending(day int64, all allowances) {
	spenders := slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(spender int64) bool { return all[spender].added == sums{} })
	var first []int64
	for _, spender := range spenders {
		if a := all[spender]; a.version == 0 {
			first = append(append(first, day, spender, 0, 0, 0, 0, day, spender, 1), a.added[:]...)
		}
	}
	t.execGiven("INSERT INTO gateway_spending SELECT * FROM given", []string{"day", "spender", "version", "amount", "gas", "refusals"}, first)
	for _, spender := range spenders {
		if a := all[spender]; a.version != 0 {
			t.exec(`UPDATE gateway_spending SET version = version + 1, amount = CASE WHEN amount <= $7 THEN least(amount + $4, $10) END,
				gas = CASE WHEN gas <= $8 THEN least(gas + $5, $10) END, refusals = CASE WHEN refusals <= $9 THEN refusals + $6 END
				WHERE day = $1 AND spender = $2 AND version >= $3`,
				day, spender, a.version, a.added[0], a.added[1], a.added[2], a.ceiling[0], a.ceiling[1], a.ceiling[2], int64(mostSum))
		}
	}
}

// SpentToday returns what counts against the daily limits of an account's API key, or of WholeAccount.
func (s *Store) SpentToday(ctx context.Context, account, caller string) (Spending, error) {
	return reading(ctx, s, func(t *session) (Spending, error) {
		all := allowances{}
		own := all.of(account, caller)
		t.queueSpending(t.today(), all)
		err := t.flush()
		total, _ := own.add(Spending{}, Spending{})
		return total, err
	})
}

func dayOf(microseconds int64) int64 { return microseconds / (24 * time.Hour).Microseconds() }

// pruneSpending keeps the last few days, since a clock that was wrong may come back to one.
func (t *session) pruneSpending(int64) (bool, error) {
	const keptDays, atOnce = 7, 1_024
	before := dayOf(t.earliest()) - keptDays
	var day int64
	var spenders []int64
	err := t.each(func(rows scanner) error {
		var own, spender int64
		err := rows.Scan(&own, &spender)
		if day = cmp.Or(day, own); own == day {
			spenders = append(spenders, spender)
		}
		return err
	}, "SELECT day, spender FROM gateway_spending WHERE day < $1 ORDER BY day LIMIT $2", before, atOnce)
	if len(spenders) > 0 {
		t.exec("DELETE FROM gateway_spending WHERE spender = ANY($1) AND day = $2", spenders, day)
	}
	return len(spenders) > 0, err
}
