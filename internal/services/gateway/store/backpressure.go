package store

import (
	"fmt"

	"trestle.example/trestle/client/payments"
)

// Accepting leaves work for later: arrivals to take in, and then rows of an index's log to fold. Each step does a bounded part of
// that work and commits it, so no backlog makes the next step slower. And no new payment is accepted while much of it is left.

const (
	// A step takes rows until it has one of these. A single row can be larger.
	stepBytes, stepRows = 512 << 10, 256
	// mostBehind is the bytes of arrivals, and of the searches' log, at which new payments are refused.
	mostBehind = 8 * stepBytes
)

// ErrBehind leaves its request's key free.
var ErrBehind = fmt.Errorf("%w: the gateway has yet to queue the payments that it has just accepted; repeat the same request", payments.QueueFull)

// oneStep is the end of a query that selects the first of some rows with a body, as many as one step takes. It reads no other bodies.
func oneStep(tableWhere, order string) string {
	return fmt.Sprintf(` FROM %[1]s ORDER BY %[2]s LIMIT (SELECT count(*) FROM (SELECT sum(size) OVER (ORDER BY %[2]s) - size AS earlier
		FROM (SELECT %[2]s, length(body) AS size FROM %[1]s ORDER BY %[2]s LIMIT %[3]d) AS sizes) AS sums WHERE earlier < %[4]d)`,
		tableWhere, order, stepRows, stepBytes)
}

func (t *session) queueIsBehind(into *bool) {
	const sum = "(SELECT coalesce(sum(length(body)), 0) FROM "
	t.queue(func(row scanner) error { return row.Scan(into) },
		"SELECT "+sum+pendingArrivals+") + "+sum+unfoldedLog+") > $3", searches.key(0), (searches + 1).key(0), mostBehind)
}
