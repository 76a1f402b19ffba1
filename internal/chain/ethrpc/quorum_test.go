package ethrpc_test

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
)

func inBubble(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

func hasReason(err error, reason ethrpc.Reason) bool {
	return reason != "" && ethrpc.ReasonOf(err) == reason && !errors.Is(err, ethrpc.ErrNotFound) && !ethrpc.IsRevert(err)
}

// faults are the ways in which one node can be bad. It always answers before the others, unless it hangs.
var faults = map[string]func() *fake{
	"hangs":                  func() *fake { return &fake{delay: never} },
	"hangs but announces":    func() *fake { return &fake{delay: never, isWatched: true} },
	"is down":                func() *fake { return &fake{isDown: true} },
	"lags by a block":        func() *fake { return &fake{lag: time.Second} },
	"lags by ten minutes":    func() *fake { return &fake{lag: 10 * time.Minute} },
	"invents a block":        func() *fake { return &fake{invents: 1, says: lie} },
	"invents a hundred":      func() *fake { return &fake{invents: 100, says: lie} },
	"postdates its head":     func() *fake { return &fake{postdates: 1_000} },
	"has another branch":     func() *fake { return &fake{branch: 1} },
	"mixes two branches":     func() *fake { return &fake{mixed: new(atomic.Uint32)} },
	"misstates the state":    func() *fake { return &fake{says: lie, refusal: "insufficient funds"} },
	"says that all reverts":  func() *fake { return &fake{fails: bridgetest.Refusal("execution reverted")} },
	"denies everything":      func() *fake { return &fake{fails: ethrpc.ErrNotFound} },
	"says the quota is used": func() *fake { return &fake{fails: bridgetest.Refusal("the quota is spent")} },
}

func TestOneBadNodeOfThreeChangesNoAnswerAndCostsNoTime(t *testing.T) {
	const roundTrip, roundTrips = 10 * time.Millisecond, 13
	for name, bad := range faults {
		for place := range 3 {
			for mode, derive := range map[string]func(*ethrpc.Quorum) ethrpc.Nodes{
				"strict": func(q *ethrpc.Quorum) ethrpc.Nodes { return q }, "best effort": func(q *ethrpc.Quorum) ethrpc.Nodes { return q.BestEffort() },
				"dialled": func(q *ethrpc.Quorum) ethrpc.Nodes { return ethrpc.AsIfDialled(q) },
			} {
				inBubble(t, fmt.Sprint(name, "/", place, "/", mode), func(t *testing.T) {
					nodes := []*fake{{delay: roundTrip}, {delay: roundTrip}, {delay: roundTrip}}
					nodes[place] = bad()
					began := time.Now()
					if err := readAll(t.Context(), derive(quorumOf(nodes...)), newest()); err != nil || time.Since(began) > roundTrips*roundTrip {
						t.Errorf("after %s: %v", time.Since(began), err)
					}
					time.Sleep(time.Minute) // The requests that are left must end.
				})
			}
		}
	}
}

func TestWithoutAMajorityAQuorumCannotTell(t *testing.T) {
	for name, c := range map[string]struct {
		nodes      []*fake
		head, call ethrpc.Reason
	}{
		"two of three are down":          {[]*fake{{}, {isDown: true}, {isDown: true}}, ethrpc.TooFew, ethrpc.TooFew},
		"one of two is down":             {[]*fake{{}, {isDown: true}}, ethrpc.TooFew, ethrpc.TooFew},
		"one of two lies":                {[]*fake{{says: lie}, {}}, "", ethrpc.Split},
		"one lies and one hangs":         {[]*fake{{says: lie}, {}, {delay: never}}, "", ethrpc.Split},
		"one reverts and one is down":    {[]*fake{{fails: bridgetest.Refusal("execution reverted")}, {}, {isDown: true}}, "", ethrpc.Split},
		"each is on a branch of its own": {[]*fake{{}, {branch: 1}, {branch: 2}}, ethrpc.Split, ethrpc.TooFew},
	} {
		inBubble(t, name, func(t *testing.T) {
			q := quorumOf(c.nodes...)
			if _, err := q.Head(t.Context()); (err != nil || c.head != "") && !hasReason(err, c.head) {
				t.Errorf("the head: %v", err)
			}
			if _, err := q.Call(t.Context(), ethereum.CallMsg{}, trueBlock(newest()).Hash); !hasReason(err, c.call) {
				t.Errorf("a call: %v", err)
			}
		})
	}
}

func TestTheHeadIsTheNewestBlockThatMostNodesHave(t *testing.T) {
	for name, c := range map[string]struct {
		nodes  []*fake
		behind uint64
	}{
		"all differ":                         {[]*fake{{}, {lag: 5 * time.Second}, {lag: 9 * time.Second}}, 5},
		"the current ones are far":           {[]*fake{{lag: time.Minute}, {}, {delay: 900 * time.Millisecond}}, 0},
		"a liar cannot vouch for two":        {[]*fake{{branch: 1}, {}, {lag: 3 * time.Second}}, 3},
		"two of two":                         {[]*fake{{invents: 50}, {}}, 0},
		"two of five invent the same blocks": {[]*fake{{invents: 2}, {invents: 2}, {}, {}, {}}, 0},
	} {
		inBubble(t, name, func(t *testing.T) {
			want := trueBlock(newest() - c.behind)
			if head, err := quorumOf(c.nodes...).Head(t.Context()); err != nil || head != want {
				t.Errorf("got %+v, %v", head, err)
			}
		})
	}
}

// Nodes have random branches and delays. Those that answer at once are on the trunk, and are sometimes more than half.
func TestNoDelayMakesAHeadOfABlockThatMostNodesLack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		nodes, prompt := make([]*fake, 3+random.IntN(3)), 0
		for i := range nodes {
			nodes[i] = &fake{lag: time.Duration(random.IntN(4)) * time.Second}
			if random.IntN(2) == 0 {
				nodes[i].branch, nodes[i].delay = byte(random.IntN(3)), time.Duration(1+random.IntN(1500))*time.Millisecond
			} else {
				prompt++
			}
		}
		synctest.Test(t, func(t *testing.T) {
			holders := 0
			head, err := quorumOf(nodes...).Head(t.Context())
			for _, node := range nodes {
				if node.height() >= head.Number && node.block(head.Number) == head {
					holders++
				}
			}
			if err == nil && 2*holders <= len(nodes) || 2*prompt > len(nodes) && err != nil {
				t.Fatalf("%d of %d nodes have block %d: %v", holders, len(nodes), head.Number, err)
			}
		})
	}
}

// Where the good nodes differ, the third is worth waiting for, until it has been silent for long.
func TestANodeThatHangsIsWaitedForOnce(t *testing.T) {
	for _, hanging := range []*fake{{delay: never}, {delay: 2 * time.Second, fails: ethrpc.ErrSilent}} {
		synctest.Test(t, func(t *testing.T) {
			q, began := quorumOf(hanging, &fake{says: 2}, &fake{says: 3}), time.Now()
			for range 20 {
				if tip, err := q.SuggestTip(t.Context()); err != nil || tip.Int64() != 2 {
					t.Fatalf("got %v, %v", tip, err)
				}
			}
			if took := time.Since(began); took > 4100*time.Millisecond {
				t.Errorf("twenty requests took %s", took)
			}
		})
	}
}

func TestALiarDoesNotChooseTheTipWhileAGoodNodeIsSlow(t *testing.T) {
	for _, c := range []struct {
		second       int64
		after, takes time.Duration
	}{{500, 3 * time.Second, 3 * time.Second}, {1, 3 * time.Second, 3 * time.Second}, {2, never, 0}} {
		synctest.Test(t, func(t *testing.T) {
			began, q := time.Now(), quorumOf(&fake{says: 2}, &fake{says: c.second}, &fake{says: 2, delay: c.after})
			if tip, err := q.BestEffort().SuggestTip(t.Context()); err != nil || tip.Int64() != 2 || time.Since(began) != c.takes {
				t.Errorf("%+v: after %s, the tip is %v: %v", c, time.Since(began), tip, err)
			}
		})
	}
}

// The liar has vouched for the head. The third node has not reached it, and truly has no such receipt or log.
func TestALiarAndANodeThatLagsAreNoMajorityAtABlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := quorumOf(&fake{says: lie}, &fake{}, &fake{lag: time.Second})
		head, _ := q.Head(t.Context())
		if _, err := q.At(head).Receipt(t.Context(), head.Hash); !errors.Is(err, ethrpc.ErrCannotTell) {
			t.Errorf("the receipt: %v", err)
		}
		number := new(big.Int).SetUint64(head.Number)
		if logs, err := q.At(head).Logs(t.Context(), ethereum.FilterQuery{FromBlock: number, ToBlock: number}); !errors.Is(err, ethrpc.ErrCannotTell) {
			t.Errorf("the logs: %v, %v", logs, err)
		}
		if err := readAll(t.Context(), q, head.Number-1); err != nil {
			t.Errorf("the next head is not one that both good nodes have: %v", err)
		}
	})
}

func TestAtStopsAtItsBlockAndFailsAfterAReorg(t *testing.T) {
	for _, nodes := range [][]*fake{{{}}, {{}, {}, {}}} {
		synctest.Test(t, func(t *testing.T) {
			q := quorumOf(nodes...)
			head, _ := q.Head(t.Context())
			at := q.At(head)
			time.Sleep(5 * time.Second)
			_, headerErr := at.HeaderByNumber(t.Context(), head.Number+1)
			_, receiptErr := at.Receipt(t.Context(), trueBlock(head.Number+1).Hash)
			if err := readAll(t.Context(), at, head.Number); err != nil || !errors.Is(headerErr, ethrpc.ErrNotFound) || !errors.Is(receiptErr, ethrpc.ErrNotFound) {
				t.Errorf("five blocks later: %v, %v, %v", err, headerErr, receiptErr)
			}
			for _, node := range nodes {
				node.branch = 1
			}
			_, headerErr = at.HeaderByNumber(t.Context(), head.Number-1)
			_, receiptErr = at.Receipt(t.Context(), head.Hash)
			_, logsErr := at.Logs(t.Context(), ethereum.FilterQuery{FromBlock: big.NewInt(950), ToBlock: big.NewInt(951)})
			for _, err := range []error{headerErr, receiptErr, logsErr} {
				if !hasReason(err, ethrpc.Moved) {
					t.Errorf("after a reorg: %v", err)
				}
			}
		})
	}
}

func TestANodesTagCountsOnlyOnItsOwnBranch(t *testing.T) {
	const moved = 0
	for name, c := range map[string]struct {
		then []*fake
		want uint64
	}{
		"the tag passes the block":                     {[]*fake{{tag: 995}, {tag: 995}, {tag: 940}}, 990},
		"it passes the block that has replaced it":     {[]*fake{{branch: 1, tag: 990}, {branch: 1, tag: 990}, {branch: 1, tag: 990}}, moved},
		"one node has seen that, and another lies":     {[]*fake{{branch: 1, tag: 990}, {tag: 990}, {tag: 940}}, 940},
		"one node claims a tag on a branch of its own": {[]*fake{{branch: 1, tag: 990}, {tag: 940}, {tag: 940}}, 940},
		"one node claims an old tag":                   {[]*fake{{tag: 3}, {tag: 940}, {tag: 940, delay: time.Second / 2}}, 940},
	} {
		inBubble(t, name, func(t *testing.T) {
			got, err := quorumOf(c.then...).At(trueBlock(990)).HeaderByTag(t.Context(), "safe")
			if got.Number != c.want || (c.want == moved) != hasReason(err, ethrpc.Moved) {
				t.Errorf("the tag is at block %d: %v", got.Number, err)
			}
		})
	}
}

func TestWaitForEndsAtTheHeightOrCannotTell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, want := quorumOf(&fake{invents: 100}, &fake{}, &fake{}), newest()+3
		if head, err := q.WaitFor(t.Context(), want); err != nil || head != trueBlock(want) {
			t.Errorf("got %+v, %v", head, err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := q.WaitFor(ctx, want+50); !hasReason(err, ethrpc.CatchingUp) {
			t.Errorf("for a block that only a liar has: %v", err)
		}
	})
}

func TestSendingGoesToAllAndOneNodeTeachesNoLimit(t *testing.T) {
	capped := func(ether string) *fake { return &fake{refusal: "exceeds the configured cap (" + ether + " ether)"} }
	isNil := func(err error) bool { return err == nil }
	hasTrueCap := func(err error) bool { return ethrpc.IsOverFeeCap(err) && ethrpc.StatedFeeCap(err).Int64() == 1e18 }
	teachesNothing := func(err error) bool {
		return ethrpc.IsRefusal(err) && !ethrpc.IsOverFeeCap(err) && !ethrpc.IsUnaffordable(err)
	}
	poor := func() *fake { return &fake{refusal: "insufficient funds"} }
	for name, c := range map[string]struct {
		nodes []*fake
		is    func(error) bool
	}{
		"one refuses":                     {[]*fake{poor(), {}, {refusal: "already known"}}, isNil},
		"one refuses and one is down":     {[]*fake{poor(), {}, {isDown: true}}, isNil},
		"two hang":                        {[]*fake{{delay: never}, {delay: never}, {}}, isNil},
		"one states a false cap":          {[]*fake{capped("0.01"), capped("1.00"), capped("1.00")}, hasTrueCap},
		"one swallows what two refuse":    {[]*fake{{}, capped("1.00"), capped("1.00")}, hasTrueCap},
		"and they refuse in other ways":   {[]*fake{{}, capped("1.00"), poor()}, teachesNothing},
		"the only one that is up refuses": {[]*fake{{isDown: true}, capped("1.00")}, hasTrueCap},
		"all are down":                    {[]*fake{{isDown: true}, {isDown: true}}, func(err error) bool { return errors.Is(err, errDown) && !ethrpc.IsRefusal(err) }},
	} {
		inBubble(t, name, func(t *testing.T) {
			began := time.Now()
			if err := quorumOf(c.nodes...).BestEffort().Send(t.Context(), nil); !c.is(err) || time.Since(began) > time.Second {
				t.Errorf("after %s: %v", time.Since(began), err)
			}
			for i, node := range c.nodes {
				if node.sent.Load() != 1 {
					t.Errorf("node %d was offered it %d times", i, node.sent.Load())
				}
			}
		})
	}
}

func TestALiarThatAnswersFirstCannotKeepATransactionFromTheOthers(t *testing.T) {
	t.Parallel()
	var taken atomic.Int32
	good := provider(t, func(w http.ResponseWriter, _ string) {
		taken.Add(1)
		fmt.Fprint(w, `{"result":"0x"}`)
	})
	slow, _ := middlebox(t, strings.TrimPrefix(good, "http://"), time.Millisecond)
	q := ethrpc.DialQuorum(chainID, serve(t, map[string]string{"eth_sendRawTransaction": `"0x"`}), "http://"+slow, "http://"+slow)
	ctx, cancel := context.WithCancel(t.Context())
	if err := q.Eager().Send(ctx, types.NewTx(new(types.DynamicFeeTx))); err != nil {
		t.Fatal(err)
	}
	cancel()
	eventually(t, func() error {
		if taken.Load() != 2 {
			return errors.New("a node was not given the transaction")
		}
		return nil
	})
}

func TestOneNodeIsEnoughToShowATransactionAndCannotInventOne(t *testing.T) {
	t.Parallel()
	tx := types.NewTx(&types.DynamicFeeTx{ChainID: big.NewInt(chainID)})
	text, _ := tx.MarshalJSON()
	showing := func(result string) string { return serve(t, map[string]string{"eth_getTransactionByHash": result}) }
	lacks, holds, invents := showing("null"), showing(string(text)), showing(strings.Replace(string(text), `"nonce":"0x0"`, `"nonce":"0x1"`, 1))
	limited := provider(t, func(w http.ResponseWriter, _ string) { w.WriteHeader(http.StatusTooManyRequests) })
	const down = "http://127.0.0.1:1"
	for name, c := range map[string]struct {
		urls []string
		want error
	}{
		"one holds it":              {[]string{lacks, down, holds}, nil},
		"two lack it":               {[]string{down, lacks, lacks}, ethrpc.ErrNotFound},
		"one shows another":         {[]string{invents, lacks, lacks}, ethrpc.ErrNotFound},
		"the only node lacks it":    {[]string{lacks}, ethrpc.ErrNotFound},
		"they are rate limited":     {[]string{lacks, limited, limited}, ethrpc.ErrCannotTell},
		"those that may hold it go": {[]string{lacks, down, down}, ethrpc.ErrCannotTell},
	} {
		if _, err := ethrpc.DialQuorum(chainID, c.urls...).Transaction(t.Context(), tx.Hash()); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The liar has vouched for a block that the third node receives a moment later.
func TestAReadWaitsForANodeThatIsAboutToHaveItsBlock(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	late := provider(t, func(w http.ResponseWriter, _ string) {
		if asked.Add(1) < 3 {
			fmt.Fprint(w, refuses("header for hash not found"))
		} else {
			fmt.Fprint(w, `{"result":"0x01"}`)
		}
	})
	q := ethrpc.DialQuorum(chainID, serve(t, map[string]string{"eth_call": `"0x09"`}), serve(t, map[string]string{"eth_call": `"0x01"`}), late)
	if output, err := q.Call(t.Context(), ethereum.CallMsg{}, common.Hash{5}); err != nil || output[0] != truth {
		t.Errorf("got %x, %v", output, err)
	}
}

func TestBehind(t *testing.T) {
	t.Parallel()
	now := time.Unix(10_000, 0)
	for name, c := range map[string]struct {
		stamp, atLeast uint64
		maxAge         time.Duration
		want           ethrpc.Reason
	}{
		"as old as the default":  {9_940, 50, 0, ""},
		"older":                  {9_939, 0, 0, ethrpc.Stale},
		"on a ledger that idles": {1, 0, 3 * time.Hour, ""},
		"a little ahead":         {10_030, 0, time.Second, ""},
		"far ahead":              {10_061, 0, 0, ethrpc.Future},
		"at the end of time":     {1<<64 - 1, 0, 0, ethrpc.Future},
		"below the height":       {10_000, 51, 0, ethrpc.CatchingUp},
	} {
		if err := ethrpc.Behind(ethrpc.Header{Number: 50, Time: c.stamp}, c.atLeast, c.maxAge, now); (err != nil || c.want != "") && !hasReason(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// One node is cut off at block 20. A reorg has reached the second, and is about to reach the third.
func TestAReorgDoesNotHandTheHeadToANodeThatIsCutOff(t *testing.T) {
	for _, delay := range []time.Duration{0, 600 * time.Millisecond, 1500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			q := ethrpc.AsIfDialled(quorumOf(
				&fake{delay: delay, lag: time.Duration(newest()-20) * time.Second},
				&fake{delay: delay, branch: 1},
				&fake{delay: delay, branch: 1, joinsAt: time.Now().Add(delay + time.Millisecond)}))
			if head, err := q.Head(t.Context()); err != nil || head.Hash != blockOf(1, newest()).Hash {
				t.Errorf("of nodes that answer in %v, the head is block %d and not %d: %v", delay, head.Number, newest(), err)
			}
			time.Sleep(time.Minute)
		})
	}
}

// The bad node announces the block with the first good one, and then hangs. The second receives it half a second later.
func TestANodeThatVouchesForABlockAndHangsFailsNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := ethrpc.AsIfDialled(quorumOf(&fake{delay: never}, &fake{}, &fake{lag: time.Second / 2}))
		if output, err := q.Call(t.Context(), ethereum.CallMsg{}, trueBlock(newest()).Hash); err != nil || output[0] != truth {
			t.Errorf("got %x, %v", output, err)
		}
		time.Sleep(time.Minute)
	})
}

// A monitor lowers its bid only when it hears of a refusal, and lowers it whenever it does.
func TestALiarIsNotBelievedAboutAPauseWhileTheGoodNodesAreSlow(t *testing.T) {
	const capped = "exceeds the configured cap (1.00 ether)"
	for _, c := range []struct{ liar, good string }{{"", capped}, {capped, ""}} {
		synctest.Test(t, func(t *testing.T) {
			slow := func() *fake { return &fake{delay: 2 * time.Second, refusal: c.good} }
			err := quorumOf(&fake{refusal: c.liar}, slow(), slow()).Send(t.Context(), nil)
			if (err == nil) != (c.good == "") || err != nil && !ethrpc.IsOverFeeCap(err) {
				t.Errorf("%+v: %v", c, err)
			}
		})
	}
}

// A pause's highest price is the key's balance, or the node's fee cap, divided by its gas.
func TestALiarDoesNotSetTheGasOfABlockThatAGoodNodeHasYetToReceive(t *testing.T) {
	for says, isAgreed := range map[int64]bool{8_000_000: false, 21_000: false, 61_000: true} {
		synctest.Test(t, func(t *testing.T) {
			q := quorumOf(&fake{says: says}, &fake{says: 60_000}, &fake{says: 60_000, lag: time.Second / 2})
			gas, err := q.EstimateGas(t.Context(), ethereum.CallMsg{}, trueBlock(newest()).Hash)
			if isAgreed && (err != nil || gas != 61_000) || !isAgreed && !hasReason(err, ethrpc.Split) {
				t.Errorf("beside a claim of %d, the estimate is %d: %v", says, gas, err)
			}
		})
	}
}

// shortened is a node that words its refusal of a range beyond its head in its own way.
type shortened struct{ *fake }

func (s shortened) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if query.ToBlock.Uint64() > s.height() {
		return nil, bridgetest.Refusal("no")
	}
	return s.fake.Logs(ctx, query)
}

func TestARefusalIsAReorgOnlyIfTheNodesHaveLostTheBlock(t *testing.T) {
	for name, c := range map[string]struct {
		then    *fake
		isMoved bool
	}{
		"a shorter branch": {&fake{branch: 1, lag: 4 * time.Second}, true},
		"the same branch":  {&fake{}, false},
	} {
		for _, size := range []int{1, 3} {
			inBubble(t, name, func(t *testing.T) {
				node := new(fake)
				q := ethrpc.NewQuorum(slices.Repeat([]ethrpc.Client{shortened{node}}, size)...)
				head, _ := q.Head(t.Context())
				node.branch, node.lag = c.then.branch, c.then.lag
				beyond := trueBlock(head.Number + 1)
				_, logsErr := q.At(head).Logs(t.Context(), ethereum.FilterQuery{FromBlock: big.NewInt(950), ToBlock: new(big.Int).SetUint64(beyond.Number)})
				_, callErr := q.At(head).Call(t.Context(), ethereum.CallMsg{}, beyond.Hash)
				for _, err := range []error{logsErr, callErr} {
					if err == nil || hasReason(err, ethrpc.Moved) != c.isMoved {
						t.Errorf("from %d nodes: %v", size, err)
					}
				}
			})
		}
	}
}
