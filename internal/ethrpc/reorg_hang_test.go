package ethrpc_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/knownbug"
)

// lateToAReorg names the head of a lost branch until some time.
type lateToAReorg struct {
	*fake
	until time.Time
}

func (n lateToAReorg) Head(ctx context.Context) (ethrpc.Header, error) {
	head, err := n.fake.Head(ctx)
	if time.Now().Before(n.until) {
		head.Hash[0], head.Parent[0] = ^head.Hash[0], ^head.Parent[0]
	}
	return head, err
}

func TestANodeThatHangsCostsLittleAsAReorgLands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		q := ethrpc.AsIfDialled(ethrpc.NewQuorum(&fake{delay: never}, &fake{}, lateToAReorg{&fake{}, began.Add(time.Second / 10)}))
		head, err := q.Head(t.Context())
		if err == nil && head.Hash != trueBlock(head.Number).Hash {
			t.Fatalf("the head is %+v", head)
		}
		var found error
		if took := time.Since(began); took > time.Second {
			found = fmt.Errorf("the head was awaited for %s: %w", took, err)
		}
		knownbug.Expect(t, "rpc-65", "the head was awaited for 4", found)
		time.Sleep(time.Minute)
	})
}
