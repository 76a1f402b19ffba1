package ethrpc_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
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
		if took := time.Since(began); err != nil || head.Hash != trueBlock(head.Number).Hash || took > time.Second {
			t.Errorf("after %s, the head is %+v: %v", took, head, err)
		}
		time.Sleep(time.Minute)
	})
}
