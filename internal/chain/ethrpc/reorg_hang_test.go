package ethrpc_test

import (
	"context"
	"math/big"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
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

func TestANodeThatHangsCostsLittleWhenAReorgLandsDuringARead(t *testing.T) {
	for name, c := range map[string]struct {
		third, secondFollows time.Duration // The first node has lost the block, or says so.
		isMoved              bool
		most                 time.Duration
	}{
		"both have lost the block":  {never, 0, true, time.Second / 2},
		"the second loses it later": {never, time.Second / 5, true, time.Second},
		"the third is only slow":    {time.Second, never, false, time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			first, second := &fake{}, &reorged{&fake{}, time.Now().Add(c.secondFollows)}
			q := ethrpc.AsIfDialled(ethrpc.NewQuorum(first, second, &fake{delay: c.third}))
			at := q.At(must.Get(q.Head(t.Context())))
			first.branch = 1
			began := time.Now()
			_, err := at.Logs(t.Context(), ethereum.FilterQuery{FromBlock: big.NewInt(950), ToBlock: big.NewInt(951)})
			if took := time.Since(began); (err != nil) != c.isMoved || hasReason(err, ethrpc.Moved) != c.isMoved || took > c.most {
				t.Errorf("if %s, it gives %v after %s", name, err, took)
			}
			time.Sleep(time.Minute)
		})
	}
}

// reorged has other blocks by number from some time on.
type reorged struct {
	*fake
	from time.Time
}

func (n *reorged) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	if time.Now().Before(n.from) {
		return n.fake.HeaderByNumber(ctx, number)
	}
	return blockOf(1, number), nil
}

// late lacks its newest block until some time.
type late struct {
	*fake
	until time.Time
}

func (n *late) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	if time.Now().Before(n.until) {
		return ethrpc.Header{}, ethrpc.ErrNotFound
	}
	return n.fake.HeaderByNumber(ctx, number)
}

func TestANodeThatHangsAfterAnnouncingABlockIsNotWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, sound := time.Now(), &fake{}
		q := ethrpc.AsIfDialled(ethrpc.NewQuorum(sound, &late{&fake{}, began.Add(time.Second / 5)}, &fake{delay: never}))
		_, err := q.At(must.Get(sound.Head(t.Context()))).HeaderByNumber(t.Context(), 950)
		if took := time.Since(began); err != nil || took > time.Second/2 {
			t.Errorf("it gives %v after %s", err, took)
		}
		time.Sleep(time.Minute)
	})
}
