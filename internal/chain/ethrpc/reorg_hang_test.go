package ethrpc_test

import (
	"context"
	"math/big"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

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

// Bug check-20. A replica reads its next blocks without At. The first node has a new branch, or lies.
func TestASilentNodeCostsLittleWhenAReorgSplitsTheOthersForAMoment(t *testing.T) {
	for name, c := range map[string]struct {
		third, secondFollows time.Duration
		branch               byte
		most                 time.Duration
	}{
		"the second follows":                   {never, 140 * time.Millisecond, 1, time.Second / 2},
		"the first lies and the third is slow": {3 * time.Second, never, 0, 3 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			second := &fake{branch: 1, joinsAt: began.Add(c.secondFollows)}
			q := ethrpc.AsIfDialled(quorumOf(&fake{branch: 1}, second, &fake{delay: c.third}))
			logs, err := q.Logs(t.Context(), ethereum.FilterQuery{FromBlock: big.NewInt(950), ToBlock: big.NewInt(950)})
			if took := time.Since(began); err != nil || len(logs) != 1 || logs[0].BlockHash != blockOf(c.branch, 950).Hash || took > c.most {
				t.Errorf("if %s, it gives %v and %v after %s", name, logs, err, took)
			}
			time.Sleep(time.Minute)
			if asked := second.logQueries.Load(); asked > 5 {
				t.Errorf("if %s, a node is asked %d times", name, asked)
			}
		})
	}
}

// Some kinds of node forget a block that they have replaced.
func TestASilentNodeCostsLittleWhenTheOthersForgetABlockInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		q := ethrpc.AsIfDialled(quorumOf(&fake{branch: 1}, &fake{branch: 1, joinsAt: began.Add(140 * time.Millisecond)}, &fake{delay: never}))
		_, err := q.Call(t.Context(), ethereum.CallMsg{}, trueBlock(950).Hash)
		if took := time.Since(began); !hasReason(err, ethrpc.TooFew) || took > time.Second/2 {
			t.Errorf("it gives %v after %s", err, took)
		}
		time.Sleep(time.Minute)
	})
}

// byHash gives a block's logs only if it has that block.
type byHash struct{ *fake }

func (n byHash) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	_, err := n.Call(ctx, ethereum.CallMsg{}, *query.BlockHash)
	return nil, err
}

func TestASilentNodeCostsLittleWhenTheOthersLackABlockOfLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		q := ethrpc.AsIfDialled(ethrpc.NewQuorum(byHash{&fake{branch: 1}}, byHash{&fake{branch: 1}}, byHash{&fake{delay: never}}))
		_, err := q.Logs(t.Context(), ethereum.FilterQuery{BlockHash: new(trueBlock(950).Hash)})
		if took := time.Since(began); !hasReason(err, ethrpc.TooFew) || took > time.Second {
			t.Errorf("it gives %v after %s", err, took)
		}
		time.Sleep(time.Minute)
	})
}
