package store

import (
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/database/databasetest"
)

func TestAMergeDoesNotMissEventsThatAnotherReplicaPrunesMeanwhile(t *testing.T) {
	f := replicaOf(t, databasetest.Postgres(t)).lead(time.Minute)
	f.pay(1, 1)
	f.is(f.transactOnce(t.Context(), indexLock(0), func(merge *session) error {
		f.is(loadStates(merge), nil)
		f.is(f.write(t.Context(), func(t *session) error { return errOf(t.pruneEvents(t.now + 1)) }), nil)
		return errOf(merge.keptEvents())
	}), nil)
}

func TestAFaultThatASecondReadDoesNotSeeStopsNothingAndStoresNothing(t *testing.T) {
	onBoth(t, func(f *fixture) {
		fault := errEventsMissing
		f.is(f.write(f.Context(), func(t *session) (err error) {
			t.state.ClosedDay = 7
			err, fault = fault, nil
			return err
		}), errUnsteady)
		f.is(f.Fault(), nil)
		f.is(f.tryAccept("new"), nil)
		f.equal(ok(reading(f.Context(), f.Store, func(t *session) (int64, error) { return t.state.ClosedDay, nil })), int64(0))
	})
}
