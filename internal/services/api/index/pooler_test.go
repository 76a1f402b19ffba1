package index

import (
	"testing"

	"trestle.example/trestle/internal/plumbing/database/databasetest"
)

// A pooler such as PgBouncer may run each transaction on another connection, so none may need what an earlier one prepared.
func TestPostgresCanBeUsedWithoutNamedStatements(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func() string { return databasetest.Postgres(t) + "&default_query_exec_mode=exec" })
	f.everything()
	if len(f.list(All(), 10)) == 0 {
		t.Error("nothing is listed")
	}
	for _, p := range []pool{f.store.writer, f.store.reader} {
		var named int
		if f.Must(p.QueryRowContext(t.Context(), "SELECT COUNT(*) FROM pg_prepared_statements").Scan(&named)); named > 0 {
			t.Errorf("a connection holds %d prepared statements", named)
		}
	}
}
