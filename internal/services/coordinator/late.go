package coordinator

import (
	"errors"
	"fmt"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// owed is how many entries had been signed at some time. It outlasts the signatures, which a dispute with the source discards.
type owed struct {
	entries uint64
	since   time.Time
}

// staleness names the ledgers whose nodes are behind, once signed work has waited. Before then an old block may only mean that
// its ledger makes no empty ones. Afterwards it does not: wakeLedger moves an idle destination, and an idle source has the work.
func (r *Relayer) staleness(destination ethrpc.Header, now time.Time) (err error) {
	if sum(r.cursors()) >= r.owed.entries || !r.isRunning() {
		r.owed = owed{sum(r.signatures.signed()), now}
	}
	if now.Sub(r.owed.since) < idleAfter {
		return nil
	}
	check := func(side protocol.Side, head ethrpc.Header) {
		if behind := ethrpc.Behind(head, 0, ethrpc.DefaultMaxAge, now); ethrpc.ReasonOf(behind) == ethrpc.Stale {
			err = errors.Join(err, fmt.Errorf("signed transfers are waiting, and the %s nodes look stale: %w", side, behind))
		}
	}
	check(r.options.Route.Direction.Destination(), destination)
	if r.source.status.CheckpointSize != 0 && r.source.status.Sent().Total() < r.owed.entries {
		check(r.options.Route.Direction.Source(), r.source.head)
	}
	return err
}
