package doctor

import (
	"context"
	"errors"
	"time"

	"trestle.example/trestle/internal/plumbing/database"
)

// checkPostgres reports whether a service can use its database's URL. A location that is not PostgreSQL's passes.
func (r *Report) checkPostgres(ctx context.Context, location string) bool {
	if !database.IsPostgres(location) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	err, fix := database.Probe(ctx, location), "correct `database`, or start its server"
	if errors.Is(err, database.ErrPooler) {
		fix = "add default_query_exec_mode=exec to the URL's query, or set max_prepared_statements in PgBouncer 1.21 or later"
	}
	if r.fault("postgresql", err, fix) {
		return false
	}
	r.fine("postgresql", "it answers two connections at once")
	return true
}
