package bridge

import (
	"context"
	"fmt"
)

// CheckedReader finds runs of a lane, and checks each against the log that follows it or against the contract's tip.
// It has two readers because each keeps the progress of one search.
type CheckedReader struct{ runs, successors *LaneReader }

// CheckedOutboxLane returns a reader of the entries that were queued in a lane, for callers that act on a hash.
func (b Bridge) CheckedOutboxLane(lane int) CheckedReader {
	return CheckedReader{b.OutboxLane(lane), b.OutboxLane(lane)}
}

// Find is like LaneReader.Find, which checks a run only if its successor happens to be in the same reply.
func (r CheckedReader) Find(ctx context.Context, tip Tally, numbers ...uint64) ([]Run, error) {
	runs, err := r.runs.Find(ctx, tip, numbers...)
	var unchecked []int
	var following []uint64
	for i, run := range runs {
		if !run.Checked {
			unchecked, following = append(unchecked, i), append(following, run.End.Count+1)
		}
	}
	if len(unchecked) == 0 {
		return runs, err
	}
	r.successors.Learn(runs[len(runs)-1])
	r.successors.Learn(runs[unchecked[0]])
	successors, err := r.successors.Find(ctx, tip, following...)
	if err != nil {
		return nil, err
	}
	for i, next := range successors {
		if next.Before.Position != runs[unchecked[i]].End {
			r.Forget()
			return nil, fmt.Errorf("%w, at entry %d of lane %d", ErrBadLogs, following[i], next.Lane)
		}
	}
	if len(successors) < len(unchecked) {
		runs = runs[:unchecked[len(successors)]]
	}
	return runs, nil
}

// Forget drops what both readers know of where entries are.
func (r CheckedReader) Forget() {
	r.runs.Forget()
	r.successors.Forget()
}
