package ethrpc_test

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
)

func TestOneGoodNodeIsEnoughForBestEffort(t *testing.T) {
	for _, name := range []string{"hangs", "is down", "lags by ten minutes", "says the quota is used"} {
		for others := 1; others <= 2; others++ {
			inBubble(t, fmt.Sprint(name, "/", others), func(t *testing.T) {
				var nodes []*fake
				for range others {
					nodes = append(nodes, faults[name]())
				}
				q, began := quorumOf(append(nodes, new(fake))...).Overtaking(time.Minute), time.Now()
				if err := readAll(t.Context(), q, newest()); err != nil || time.Since(began) > 2100*time.Millisecond {
					t.Errorf("after %s: %v", time.Since(began), err)
				}
			})
		}
	}
}

func TestOnALedgerThatIdlesALiarCannotOvertake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idle := 10 * time.Minute
		q := quorumOf(&fake{lag: idle, invents: 5, says: lie}, &fake{lag: idle}, &fake{lag: idle})
		for _, q := range []ethrpc.Nodes{q.BestEffort(), q.Overtaking(time.Hour)} {
			if err := readAll(t.Context(), q, newest()-600); err != nil {
				t.Error(err)
			}
		}
	})
}

// relay reads as a coordinator does for two minutes. It returns for how long it had the true state at a block that was at most a
// second old, and the longest time for which it was misled without being told.
func relay(ctx context.Context, nodes ...*fake) (served, untold time.Duration) {
	for _, node := range nodes {
		node.isWatched = true
	}
	q := quorumOf(nodes...).Eager()
	var misledAt time.Time
	for end := time.Now().Add(2 * time.Minute); time.Now().Before(end); {
		began := time.Now()
		if q.Misled() != nil {
			misledAt = time.Time{}
		}
		head, _ := q.Head(ctx)
		asking, cancel := context.WithTimeout(ctx, 15*time.Second)
		nonce, err := q.Nonce(asking, common.Address{}, head.Hash)
		cancel()
		isTrue := head == trueBlock(head.Number) && nonce == truth
		if err == nil && !isTrue && misledAt.IsZero() {
			misledAt = time.Now()
		} else if !misledAt.IsZero() {
			untold = max(untold, time.Since(misledAt))
		}
		isServed := err == nil && isTrue && head.Number+1 >= newest() && time.Since(began) < time.Second/2
		if time.Sleep(100 * time.Millisecond); isServed {
			served += time.Since(began)
		}
	}
	return served, untold
}

func TestAnEagerQuorumKeepsPaceBesideOneBadNodeOfThree(t *testing.T) {
	for name, bad := range faults {
		inBubble(t, name, func(t *testing.T) {
			later := func() *fake { return &fake{lag: 300 * time.Millisecond, delay: 10 * time.Millisecond} }
			if served, untold := relay(t.Context(), bad(), later(), later()); served < 105*time.Second || untold > 14*time.Second {
				t.Errorf("it was served for %s, and misled for %s", served, untold)
			}
		})
	}
}

func TestAnEagerQuorumKeepsPaceWithItsOnlyGoodNode(t *testing.T) {
	for name, bad := range map[string]func() *fake{
		"hang": faults["hangs but announces"], "are down": faults["is down"], "refuse": faults["says the quota is used"],
		"lag by 6 s": func() *fake { return &fake{lag: 6 * time.Second} }, "lag by 40 s": func() *fake { return &fake{lag: 40 * time.Second} },
		"claim heads that they cannot serve": func() *fake { return &fake{invents: 2, fails: errDown} },
		"claim heads and hang":               func() *fake { return &fake{invents: 2, delay: never} },
		"are 900 ms away":                    func() *fake { return &fake{lag: 450 * time.Millisecond, delay: 900 * time.Millisecond} },
	} {
		for _, nodes := range [][]*fake{{bad(), {}}, {bad(), bad(), {}}} {
			if len(nodes) == 3 && nodes[0].invents > 0 {
				nodes[1] = &fake{isDown: true} // Two liars would be a majority.
			}
			inBubble(t, fmt.Sprint(name, "/", len(nodes)), func(t *testing.T) {
				if served, _ := relay(t.Context(), nodes...); served < 115*time.Second {
					t.Errorf("it was served for %s", served)
				}
			})
		}
	}
}

// Nothing shows which of the two lies. Two minutes are nine turns, of which the liar may have five.
func TestOneGoodNodeAndOneLiarAreBelievedInTurns(t *testing.T) {
	for _, name := range []string{"misstates the state", "has another branch", "says that all reverts", "invents a block", "invents a hundred"} {
		for place, nodes := range [][]*fake{{faults[name](), {}}, {{}, faults[name]()}, {faults[name](), {isDown: true}, {}}} {
			inBubble(t, fmt.Sprint(name, "/", place), func(t *testing.T) {
				if served, untold := relay(t.Context(), nodes...); served < 4*13*time.Second || untold > 14*time.Second {
					t.Errorf("it was served for %s, and misled for %s", served, untold)
				}
			})
		}
	}
}

func TestOnlyAContradictionAboutOneBlockIsCalledALie(t *testing.T) {
	for name, want := range map[string]string{"has another branch": "as happens in a reorg", "misstates the state": "may be lying"} {
		inBubble(t, name, func(t *testing.T) {
			q := quorumOf(faults[name](), &fake{}).Eager()
			head, _ := q.Head(t.Context())
			_, _ = q.Nonce(t.Context(), common.Address{}, head.Hash)
			if reason := q.Misled(); reason == nil || !strings.HasSuffix(reason.Error(), want) {
				t.Errorf("the reason is %v", reason)
			}
		})
	}
}

func TestRotateHasAnotherNodesLogsBelieved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := quorumOf(&fake{says: lie}, &fake{}).Eager()
		q.Rotate()
		if logs, err := q.Logs(t.Context(), ethereum.FilterQuery{FromBlock: common.Big1, ToBlock: common.Big3}); err != nil || len(logs) != 3 {
			t.Errorf("got %v, %v", logs, err)
		}
	})
}

func TestGoodNodesThatAreSlowStillContradictALiar(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		good    string
		request func(ethrpc.Nodes) (isTrue bool)
	}{
		"the state": {`{"result":"0x1"}`, func(q ethrpc.Nodes) bool {
			nonce, _ := q.Nonce(t.Context(), common.Address{}, common.Hash{50})
			return nonce == truth
		}},
		"a transaction": {refuses("exceeds the configured cap (1.00 ether)"), func(q ethrpc.Nodes) bool {
			return ethrpc.IsOverFeeCap(q.Send(t.Context(), types.NewTx(new(types.DynamicFeeTx))))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			liar := provider(t, func(w http.ResponseWriter, _ string) { fmt.Fprint(w, `{"result":"0x9"}`) })
			slow := provider(t, func(w http.ResponseWriter, _ string) {
				time.Sleep(750 * time.Millisecond)
				fmt.Fprint(w, c.good)
			})
			q, wasMisled := ethrpc.DialQuorum(chainID, liar, slow, slow).Eager(), false
			eventually(t, func() error {
				if !c.request(q) {
					wasMisled = true
					return errors.New("the liar is still believed")
				}
				return nil
			})
			eventually(t, func() error {
				if wasMisled && q.Misled() == nil {
					return errors.New("the caller is not told")
				}
				return nil
			})
		})
	}
}

// The liar's head is taken before the others have it, so they have no vote on any block's state.
func TestGoodNodesThatLagStillContradictALiar(t *testing.T) {
	for _, lag := range []time.Duration{600 * time.Millisecond, 900 * time.Millisecond} {
		inBubble(t, lag.String(), func(t *testing.T) {
			later := func() *fake { return &fake{lag: lag, delay: 10 * time.Millisecond, isWatched: true} }
			q := ethrpc.AsIfDialled(quorumOf(&fake{says: lie, isWatched: true}, later(), later())).Eager()
			var read ethrpc.Header
			believed := 0
			for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				if head, _ := q.Head(t.Context()); head.Hash != read.Hash { // A coordinator reads each block once.
					read = head
					if nonce, _ := q.Nonce(t.Context(), common.Address{}, head.Hash); nonce != truth {
						believed++
					}
				}
			}
			if believed > 2 {
				t.Errorf("the liar was believed about %d of 60 blocks", believed)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestOneNodeDoesNotSetTheTipOfABlockThatOnlyItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := quorumOf(&fake{invents: 1, says: lie}, &fake{}, &fake{}).Eager()
		_, _ = q.Head(t.Context())
		time.Sleep(time.Second / 2)
		head, _ := q.Head(t.Context())
		if tips, err := q.Tips(t.Context(), head.Number); head.Number != newest()+1 || err != nil || !tips.IsUnconfirmed || tips.Vouched.Int64() != truth {
			t.Errorf("the tip of block %d is %v, %v", head.Number, tips, err)
		}
		if tip, err := q.SuggestTip(t.Context()); err != nil || tip.Int64() != truth {
			t.Errorf("the going tip is %v, %v", tip, err)
		}
	})
}

func TestOneNodeDoesNotSetTheTipWhileTheOthersAreSlow(t *testing.T) {
	for _, delay := range []time.Duration{1100 * time.Millisecond, 2500 * time.Millisecond, never} {
		inBubble(t, delay.String(), func(t *testing.T) {
			nodes := func() ethrpc.Nodes {
				return quorumOf(&fake{says: lie}, &fake{delay: delay}, &fake{delay: delay}).Eager()
			}
			want := map[bool]int64{false: truth}[delay == never]
			if tips, err := nodes().Tips(t.Context(), 50); err != nil || tips.IsUnconfirmed != (delay == never) || tips.Vouched.Int64() != want {
				t.Errorf("the block's tips are %v, %v", tips, err)
			}
			if tip, err := nodes().SuggestTip(t.Context()); delay != never && (err != nil || tip.Int64() != truth) {
				t.Errorf("the going tip is %v, %v", tip, err)
			}
		})
	}
}

func TestNodesThatAreFarBehindHaveNoSayOnPrices(t *testing.T) {
	const dear = 160
	for _, c := range []struct{ current, stale int64 }{{dear, truth}, {truth, dear}} {
		inBubble(t, fmt.Sprint(c), func(t *testing.T) {
			stuck := func() *fake { return &fake{says: c.stale, lag: time.Minute} }
			q := quorumOf(&fake{says: c.current}, stuck(), stuck()).Eager()
			head, _ := q.Head(t.Context())
			if tips, err := q.Tips(t.Context(), head.Number); err != nil || tips.Vouched.Int64() != c.current {
				t.Errorf("the block's tips are %v, %v", tips, err)
			}
			if tip, err := q.SuggestTip(t.Context()); err != nil || tip.Int64() != c.current {
				t.Errorf("the going tip is %v, %v", tip, err)
			}
		})
	}
}

// One current node must be enough to outbid any crowd.
func TestTheLastNodeThatIsUpVouchesForItsTips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := quorumOf(&fake{}, &fake{isDown: true}, &fake{delay: never}).Eager()
		_, _ = q.Tips(t.Context(), 50)
		time.Sleep(3 * time.Second)
		if tips, err := q.Tips(t.Context(), 50); err != nil || tips.Vouched.Int64() != truth {
			t.Errorf("the block's tips are %v, %v", tips, err)
		}
	})
}

// A coordinator asks for it with each full block of Ashgrove, and the next comes in 12 s.
func TestAMedianTipIsNotAwaitedForAWholeBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if _, err := quorumOf(&fake{delay: never}).Eager().Tips(t.Context(), 50); err == nil || time.Since(began) > 3*time.Second {
			t.Errorf("after %s: %v", time.Since(began), err)
		}
	})
}

func TestAnEagerQuorumAsksOneNodeForLogsUntilItFails(t *testing.T) {
	for name, fail := range map[string]func(*fake, *ethrpc.Guesser){
		"hangs":   func(near *fake, _ *ethrpc.Guesser) { near.delay = never },
		"is down": func(near *fake, _ *ethrpc.Guesser) { near.isDown = true },
		"lags":    func(near *fake, _ *ethrpc.Guesser) { near.lag = time.Minute },
		"lies":    func(near *fake, q *ethrpc.Guesser) { near.says = lie; q.Rotate() },
	} {
		inBubble(t, name, func(t *testing.T) {
			spare, near := &fake{delay: 10 * time.Millisecond, isWatched: true}, &fake{isWatched: true}
			q := quorumOf(spare, near, &fake{delay: 10 * time.Millisecond, isWatched: true}).Eager()
			read := func() {
				t.Helper()
				for range 10 {
					head, _ := q.Head(t.Context())
					last := new(big.Int).SetUint64(head.Number)
					_, _ = q.Call(t.Context(), ethereum.CallMsg{}, trueBlock(1).Hash)
					if logs, err := q.Logs(t.Context(), ethereum.FilterQuery{FromBlock: last, ToBlock: last}); err != nil || len(logs) != 1 {
						t.Fatalf("got %v, %v", logs, err)
					}
				}
			}
			if read(); spare.logQueries.Load() != 0 {
				t.Errorf("a spare node was asked %d times", spare.logQueries.Load())
			}
			fail(near, q)
			began := time.Now()
			if read(); time.Since(began) > 1500*time.Millisecond {
				t.Errorf("ten reads took %s", time.Since(began))
			}
		})
	}
}

// announcing is a watched node whose head the test sets.
type announcing struct {
	ethrpc.Client
	head ethrpc.Header
}

func (a *announcing) Head(context.Context) (ethrpc.Header, error) { return a.head, nil }

func (*announcing) HeaderByNumber(context.Context, uint64) (ethrpc.Header, error) {
	return ethrpc.Header{}, ethrpc.ErrNotFound
}

// The false blocks are stamped as real ones would be.
func TestALiarCannotLeadAnEagerQuorumBetweenSlowBlocks(t *testing.T) {
	for _, blockTime := range []uint64{1, 12} {
		synctest.Test(t, func(t *testing.T) {
			liar, second, third := new(announcing), new(announcing), new(announcing)
			q, start, misled := ethrpc.NewQuorum(liar, second, third).Eager(), uint64(time.Now().Unix()), 0
			stamped := func(branch byte, number uint64) ethrpc.Header {
				header := blockOf(branch, 1_000+number)
				header.Time = start + number*blockTime
				return header
			}
			for elapsed := range uint64(120) {
				number := elapsed / blockTime
				liar.head, second.head, third.head = stamped(1, number+2), stamped(0, number), stamped(0, number)
				if got, _ := q.Head(t.Context()); got != second.head {
					misled++
				}
				time.Sleep(time.Second)
			}
			if misled > 0 {
				t.Errorf("with blocks of %d s, the false head was followed for %d s of 120", blockTime, misled)
			}
		})
	}
}

// slowLedger is a node of a ledger with a block every 12 s. A liar names a head that is one ahead, under the hash of the true head's parent.
type slowLedger struct {
	ethrpc.Client
	lies bool
}

func slowBlock(number uint64) ethrpc.Header {
	header := trueBlock(number)
	header.Time = genesis + 12*number
	return header
}

func (l slowLedger) Head(context.Context) (ethrpc.Header, error) {
	head := slowBlock(newest() / 12)
	if l.lies {
		head.Number, head.Hash, head.Parent = head.Number+1, head.Parent, common.Hash{0xcd}
	}
	return head, nil
}

func (slowLedger) HeaderByNumber(_ context.Context, number uint64) (ethrpc.Header, error) {
	return slowBlock(number), nil
}

func TestALiarCannotMakeTheTrueHeadLookOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := ethrpc.NewQuorum(slowLedger{}, slowLedger{}, slowLedger{lies: true}).Eager()
		for second := range 120 {
			if head, _ := q.Head(t.Context()); head != slowBlock(newest()/12) && second > 14 {
				t.Fatalf("after %d s the liar is still believed", second)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestANodeIsAloneWhileTheOthersAreDownOrFarBehind(t *testing.T) {
	for name, c := range map[string]struct {
		others  func() []*fake
		isAlone bool
	}{
		"a list of one":  {func() []*fake { return nil }, false},
		"one is down":    {func() []*fake { return []*fake{faults["is down"](), {}} }, false},
		"a block behind": {func() []*fake { return []*fake{faults["is down"](), {lag: time.Second}} }, false},
		"two are down":   {func() []*fake { return []*fake{faults["is down"](), faults["hangs"]()} }, true},
		"two lag":        {func() []*fake { return []*fake{faults["lags by ten minutes"](), faults["lags by ten minutes"]()} }, true},
	} {
		inBubble(t, name, func(t *testing.T) {
			q := quorumOf(append(c.others(), new(fake))...).Overtaking(time.Minute)
			if _, err := q.Head(t.Context()); err != nil || q.IsAlone() != c.isAlone {
				t.Errorf("IsAlone is %t: %v", q.IsAlone(), err)
			}
		})
	}
}
