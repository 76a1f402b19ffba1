package coordinator

import (
	"errors"
	"fmt"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// owed is how many entries had been signed, or final, at some time. It outlasts the signatures, which a dispute with the source discards.
type owed struct {
	entries uint64
	since   time.Time
}

// unsignedFor is how long final entries may lack a quorum before that is reported. It is all that P5 allows.
const unsignedFor = 30 * time.Second

var errUnsigned = errors.New("final transfers have had no quorum for over " + unsignedFor.String() + "; too many signers abstain, lag or lie, so read their feeds")

// lackOfQuorum covers the signers whose feeds answer, and give nothing of use.
func (r *Relayer) lackOfQuorum(now time.Time) error {
	final := r.metrics.countedFinal
	if sum(r.signatures.signed()) >= min(r.unsigned.entries, final) || !r.isRunning() {
		r.unsigned = owed{final, now}
	}
	if now.Sub(r.unsigned.since) < unsignedFor {
		return nil
	}
	return errUnsigned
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
			err = errors.Join(err, fmt.Errorf("signed transfers are waiting, and the %s nodes look stale: %w", r.options.LedgerName(side), behind))
		}
	}
	check(r.options.Route.Direction.Destination(), destination)
	if r.source.status.CheckpointSize != 0 && r.source.status.Sent().Total() < r.owed.entries {
		check(r.options.Route.Direction.Source(), r.source.head)
	}
	return err
}
