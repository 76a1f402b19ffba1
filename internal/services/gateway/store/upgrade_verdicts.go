package store

import (
	"fmt"
	"slices"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
)

// verdictsMigration lets each queue read its own deferred payments. Its work grows only with the queues.
var verdictsMigration = migration{
	statements: `
ALTER TABLE gateway_verdicts ADD COLUMN route BIGINT NOT NULL DEFAULT 0;
CREATE INDEX gateway_verdicts_by_route ON gateway_verdicts (route, due) WHERE due <> 0;
DROP INDEX gateway_verdicts_by_due;
`,
	fill: func(t *session) error {
		if err := t.routeVerdicts(); err != nil {
			return err
		}
		return t.failSecondSpeeds()
	},
}

// routeVerdicts also deletes the verdicts of payments that were cancelled while they were deferred.
func (t *session) routeVerdicts() error {
	seqs, err := column[int64](t, "SELECT seq FROM gateway_verdicts WHERE due <> 0")
	if err == nil {
		err = t.loadSlots(seqs...)
	}
	var byRoute [len(Queues)][]int64
	var ended []int64
	for _, seq := range seqs {
		if at := t.slot(seq); at.stage == deferred {
			byRoute[at.queue] = append(byRoute[at.queue], seq)
		} else {
			ended = append(ended, seq)
		}
	}
	for queue, seqs := range byRoute {
		if queue != 0 && len(seqs) > 0 {
			t.exec("UPDATE gateway_verdicts SET route = $2 WHERE seq = ANY($1)", seqs, queue)
		}
	}
	t.deleteVerdicts(ended)
	return err
}

// failSecondSpeeds fails each queued deposit whose ledger reference was also accepted at the other speed, for a payment that goes first.
func (t *session) failSecondSpeeds() error {
	var seqs []int64
	for _, queue := range []Queue{Deposits, Instant} {
		inQueue, err := t.queuedSeqs(queue, 0, int(t.state.Queues[queue].Queued-t.state.Queues[queue].Deferred))
		if err != nil {
			return err
		}
		setAside, err := column[int64](t, "SELECT seq FROM gateway_verdicts WHERE due <> 0 AND route = $1", int64(queue))
		if err != nil {
			return err
		}
		seqs = slices.Concat(seqs, inQueue, setAside)
	}
	if len(seqs) == 0 {
		return nil
	}
	waiting, err := t.selectPayments("seq = ANY($1) AND claim + 0 <> 0", seqs)
	if err != nil {
		return err
	}
	rivals, err := t.rivals(waiting, mapped(waiting, func(p Payment) claim { return t.store.claimOf(p).contested(p.Queue)[1] }))
	if err == nil {
		err = t.loadSlots(seqsOf(waiting)...)
	}
	if err != nil {
		return err
	}
	var verdicts []Verdict
	for _, p := range waiting {
		if i := slices.IndexFunc(rivals[p.Seq], func(rival Payment) bool {
			at := t.slot(rival.Seq).stage
			return !at.isUnpaid() && (!at.isQueued() || rival.Seq < p.Seq)
		}); i >= 0 {
			message := fmt.Sprintf("%v: %v", ErrReferenceInUse, rivals[p.Seq][i].ShownID())
			verdicts = append(verdicts, Verdict{Seq: p.Seq, Reason: payments.Reason{Code: string(client.ReferenceUsed), Message: message}})
		}
	}
	defer t.savePages()
	return t.judge(verdicts)
}
