package index

import (
	"database/sql"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	parameter = regexp.MustCompile(`\$[0-9]+`)
	// SQLite says SEARCH for a range of an index, and SCAN for all of a table or an index.
	sqliteScan = regexp.MustCompile(`SCAN [a-z]`)
)

// scansAll reports whether a plan reads a whole table or index, or sorts postings.
func scansAll(isPostgres bool, text, plan string) bool {
	isList := strings.Contains(text, "postings")
	if !isPostgres {
		return sqliteScan.MatchString(plan) || (isList && strings.Contains(plan, "TEMP B-TREE"))
	}
	return strings.Contains(plan, "Seq Scan") || (isList && strings.Contains(plan, "Sort")) ||
		strings.Count(plan, "Index Scan")+strings.Count(plan, "Index Only Scan") > strings.Count(plan, "Index Cond")
}

func (f *fixture) plan(text string) string {
	count := len(slices.Compact(slices.Sorted(slices.Values(parameter.FindAllString(text, -1)))))
	var lines []string
	f.Must(f.store.write(f.t.Context(), func(t *session) error {
		explain, args := "EXPLAIN QUERY PLAN "+f.store.db.Adapt(text), make([]any, count)
		if f.store.db.IsPostgres {
			// Its planner would rightly scan tables this small. Forbidden to, it still does if it has no other way.
			_, err := t.tx.ExecContext(t.ctx, "SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off; SET LOCAL plan_cache_mode = force_generic_plan; PREPARE asked AS "+text)
			if err != nil {
				return err
			}
			defer func() { _, _ = t.tx.ExecContext(t.ctx, "DEALLOCATE asked") }()
			explain, args = fmt.Sprintf("EXPLAIN EXECUTE asked(NULL%s)", strings.Repeat(", NULL", count-1)), nil
		}
		rows, err := t.tx.QueryContext(t.ctx, explain, args...)
		if err != nil {
			return err
		}
		defer rows.Close()
		columns, _ := rows.Columns()
		for rows.Next() {
			var line string
			into := append(slices.Repeat([]any{new(sql.NullString)}, len(columns)-1), &line)
			if err := rows.Scan(into...); err != nil {
				return err
			}
			lines = append(lines, line)
		}
		return rows.Err()
	}))
	return strings.Join(lines, "\n")
}

func TestNoStatementScansATable(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		for _, text := range statements {
			plan := f.plan(text)
			if scansAll(f.store.db.IsPostgres, text, plan) {
				t.Errorf("%s\n%s", text, plan)
			}
			// A list by the wrong index would be a range too, but of every transfer.
			for _, column := range []string{"sender", "recipient", "ref", "tx"} {
				if filtered := regexp.MustCompile(`(WHERE|AND) ` + column + ` = \$`); filtered.MatchString(text) &&
					!regexp.MustCompile(`(Index Cond|SEARCH).*\(.*\b`+column+` ?=`).MatchString(plan) {
					t.Errorf("%s is not found by an index: %s\n%s", column, text, plan)
				}
			}
		}
		if text := withPrefix("SELECT pos FROM @sent WHERE time = $1 ORDER BY pos"); !scansAll(f.store.db.IsPostgres, text, f.plan(text)) {
			t.Errorf("the check passes a query that has no index:\n%s", f.plan(text))
		}
	})
}
