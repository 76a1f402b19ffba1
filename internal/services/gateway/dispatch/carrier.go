// Package dispatch runs on the replica that holds the lease. It seals queued payments into batches, and has them sent.
package dispatch

import (
	"context"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
)

// Carrier knows how the payments of some queues get onto one ledger. It lives for one term of the lease. The dispatcher calls
// it from one goroutine: first Carry for each batch that is not yet carried, in order, and then Plan and Carry in turn.
type Carrier interface {
	// Queues are the queues that it serves. They have one source.
	Queues() []store.Queue

	// Plan judges the first payments of a queue at the ledger's newest block. It signs nothing. A plan may be dropped,
	// for example because one of its payments has been cancelled meanwhile.
	Plan(ctx context.Context, queue store.Queue, queued []store.Payment) (Plan, error)

	// Carry starts to send a sealed batch, and returns at once. The carrier sends it again whenever the ledger lacks it,
	// until final blocks show for each member that it is paid, or that nothing signed for this batch can pay it.
	// It then calls done with the Seq of the unpaid members, which go back to their queue. Nothing else but ctx ends it.
	//
	// isAwaited reports, without a request, whether the batch is waiting for a block. It is called from any goroutine.
	Carry(ctx context.Context, batch store.Batch, done func(unpaid []int64)) (isAwaited func() bool)
}

// Plan says what to do with some queued payments. Those that it does not name stay queued.
type Plan struct {
	// Batches are to be sealed, in order. One whose payments were found already made in final blocks has IsCarried set.
	Batches  []store.Batch
	Verdicts []store.Verdict
	// Dry has the Seqs of the instant payments that are to go as deposits.
	Dry []int64
	// Waiting says why the rest of the queue cannot go now, if it cannot.
	Waiting payments.Reason
}

// Reserver is a Carrier whose plans hold room that another Carrier could use.
type Reserver interface {
	// EndPlan is called after each Plan, once its batches have been given to Carry, or it has been dropped.
	EndPlan()
}

// Explainer is a Carrier that can say why the ledger does not take a member of a batch.
type Explainer interface {
	// Obstacle returns the zero Reason if the member is expected in a block. It is called from any goroutine.
	Obstacle(seq int64) payments.Reason
	// Stall returns the zero Reason unless sending keeps failing, for a cause other than the contracts' refusal.
	Stall() payments.Reason
}

// Releaser is a Carrier that can tell that some members of a batch are unpaid long before it can tell of the others.
type Releaser interface {
	// OnUnpaid is called before any Carry. The carrier passes such members to release, and not to done.
	OnUnpaid(release func(batch int64, unpaid []int64))
}

// Witness is a Carrier whose links vouch for the database.
type Witness interface {
	// EmptyBatch plans a linked batch without members, and counts the earlier ones that are in no block. It is called from any
	// goroutine, and so is Carry for that batch.
	EmptyBatch(ctx context.Context) (_ store.Batch, waiting int, _ error)
}
