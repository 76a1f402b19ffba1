package intake

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
)

// overdue is a context in the moment between its deadline and its end.
type overdue struct{ context.Context } //nolint:containedctx // It is one.

func (overdue) Deadline() (time.Time, bool) { return time.Now().Add(-time.Millisecond), true }

func TestACancellationThatRunsOutOfTimeDoesNotBlameTheDatabase(t *testing.T) {
	db := must.Get(store.Open(t.Context(), t.TempDir()+"/gateway.db", deployment, common.Address{1}))
	db.Close() // Its reads fail, as one does that the deadline cuts off.
	route := &Route{Store: db}
	says := func(ctx context.Context) bool {
		err := route.awaitWitness(ctx, make(turns, 1), store.ID{})
		return err != nil && strings.Contains(err.Error(), "the payment will not be sent")
	}
	if says(t.Context()) {
		t.Error("a database that fails in good time is not blamed")
	}
	ending, stop := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer stop()
	if !says(overdue{ending}) {
		t.Error("a read that the deadline cut off is taken for a fault of the database")
	}
}
