package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// dropFor tells a waiter, at one block after another, that its transaction has left its block. It returns how the wait ended.
func dropFor(blocks uint64, age time.Duration, denial error) error {
	w := waiter{inBlock: &transfer.Transfer{Direction: protocol.Deposits}}
	for block := range blocks {
		head := ethrpc.Header{Number: 100 + block, Hash: common.Hash{1, byte(block)}, Time: uint64(time.Now().Add(-age).Unix())}
		at := &endpoint{view: &ethrpc.View{Block: head}}
		if over, err := w.dropped(views{at, at}, denial); over {
			return err
		}
	}
	return nil
}

func TestAWaitEndsWhenAReorgLeavesItsTransactionInThePool(t *testing.T) {
	if err := dropFor(60, -time.Second, nil); !errors.Is(err, ErrUnconfirmed) {
		t.Errorf("after 60 blocks: %v", err)
	}
}

func TestOnlyABlockMadeSinceProvesThatATransactionWasDropped(t *testing.T) {
	if err := dropFor(60, 30*time.Second, ErrUnknown); err != nil {
		t.Errorf("on the word of a node that lags: %v", err)
	}
	if err := dropFor(60, -time.Second, ErrUnknown); !errors.Is(err, ErrReorged) {
		t.Errorf("on the word of a current node: %v", err)
	}
}

// The clock is 20 s slow, and Ashgrove's only node is as far behind, so its blocks look new. Brindle's show that they are not.
func TestASlowClockDoesNotHideANodesLag(t *testing.T) {
	var missing absence
	for block := range int64(25) {
		at := func(ahead int64) *endpoint {
			return &endpoint{view: &ethrpc.View{Block: ethrpc.Header{Hash: common.Hash{1, byte(block)}, Time: uint64(time.Now().Unix() + block + ahead)}}}
		}
		if proved, _ := missing.provedBy(views{at(0), at(20)}, protocol.Ashgrove); proved && block < 10 || !proved && block >= 20 {
			t.Errorf("after %d blocks, proved is %t", block, proved)
		}
	}
}

// The clock is a minute slow, and the nodes of both ledgers are as far behind, so they lack a transaction of a moment ago.
func TestASlowClockDoesNotHideTheLagOfBothLedgers(t *testing.T) {
	const slow, lag, dead = time.Minute, time.Minute, time.Duration(1)
	for name, leads := range map[string][]time.Duration{
		"honest signers":       {slow, slow, slow, slow, slow},
		"two that are down":    {dead, slow, dead, slow, slow},
		"four that are down":   {dead, dead, dead, dead, slow},
		"two down, two slow":   {dead, dead, 0, -time.Hour, slow},
		"two that are slow":    {0, -time.Hour, slow, slow, slow},
		"two that are far off": {time.Hour, time.Hour, slow, slow, slow},
	} {
		var signers []string
		for _, lead := range leads {
			signer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Date", time.Now().Add(lead).UTC().Format(http.TimeFormat))
			}))
			if t.Cleanup(signer.Close); lead == dead {
				signer.Close()
			}
			signers = append(signers, signer.URL)
		}
		var missing absence
		clock := newSignersClock(feed.Reader{}, signers)
		provedBy := func(block byte, stamped time.Time) bool {
			at := &endpoint{clock: clock, view: &ethrpc.View{Block: ethrpc.Header{Hash: common.Hash{1, block}, Time: uint64(stamped.Unix())}}}
			proved, _ := missing.seemsProvedBy(views{at, at}, protocol.Sides[:]...)
			return proved
		}
		for block, isKnown := byte(0), false; !isKnown || block < 2; block++ {
			if block > 0 { // The first look notes the moment, and a reading that began before it would not count.
				_, isKnown = clock.correct(missing.At)
			}
			if provedBy(block, time.Now().Add(slow-lag)) {
				t.Fatalf("with %s, a block from before the question proved an absence", name)
			}
			time.Sleep(20 * time.Millisecond)
		}
		if !provedBy(255, time.Now().Add(slow+time.Second)) {
			t.Errorf("with %s, a block from after the question proves nothing", name)
		}
	}
}

// dating returns the URLs of servers whose clocks are ahead by some leads.
func dating(t *testing.T, leads ...time.Duration) (urls []string) {
	for _, lead := range leads {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Date", time.Now().Add(lead).UTC().Format(http.TimeFormat))
		}))
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	return urls
}

// throughLaggingNodes asks nodes that keep making blocks, which are new by this clock. The signers say what lead does.
func throughLaggingNodes(t *testing.T, lead func(time.Duration) feed.Lead, ask func(context.Context, *Client) error) (err error) {
	w := audittest.New(t, sender)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	before := [...]ethrpc.Header{w.Ashgrove.Tip().Header, w.Brindle.Tip().Header}
	asked := time.Unix(int64(max(before[0].Time, before[1].Time)), 0).Add(time.Second)
	for _, side := range protocol.Sides {
		w.Source(side.Outbound()).MinePending(uint64(asked.Unix()) + 3)
	}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(asked))
		clock := &signersClock{ask: func() feed.Lead { return lead(time.Since(asked)) }}
		at := func(side protocol.Side) *endpoint {
			end := w.End(side)
			end.RPC = resuming{w.Source(side.Outbound()), before[side], asked.Add(3 * time.Second)}
			return &endpoint{Bridge: end, contract: end.Bridge, nodes: ethrpc.Dial(end.ChainID, "unused:"), maxHeadAge: defaultMaxHeadAge, clock: clock}
		}
		err = ask(t.Context(), &Client{deployment: audittest.Deployment, ashgrove: at(protocol.Ashgrove), brindle: at(protocol.Brindle)})
	})
	return err
}

func unheard(time.Duration) feed.Lead { return feed.Lead{} }

// The same, while too few signers are in reach for one of them to be honest.
func TestASlowClockDoesNotHideTheLagOfBothLedgersWithoutSigners(t *testing.T) {
	t.Parallel()
	liars := append(dating(t, 0, 0), "unused:1", "unused:2", "unused:3")
	if lead := (feed.Reader{}).Lead(t.Context(), append(liars, liars...)); lead.IsWitnessed {
		t.Error("two signers were enough")
	}
	for name, c := range map[string]struct {
		ask  func(context.Context, *Client) error
		want error
	}{
		"denial": {func(ctx context.Context, c *Client) error {
			_, err := c.StatusOf(ctx, transfer.ID{Direction: protocol.Deposits, Number: 2})
			return err
		}, ErrUnknown},
		"balance": {func(ctx context.Context, c *Client) error { _, err := c.Balance(ctx, sender); return err }, nil},
		"quote":   {func(ctx context.Context, c *Client) error { _, err := c.Quote(ctx, protocol.Deposits, 1); return err }, nil},
		"refusal": {func(ctx context.Context, c *Client) error {
			_, err := c.Authorize(ctx, evmtest.Key(9), Deposit(creditor, protocol.Unit, "rent"), time.Hour)
			return err
		}, ErrRefused},
	} {
		if err := throughLaggingNodes(t, unheard, c.ask); !errors.Is(err, errUnwitnessed) || errors.Is(err, ErrUnknown) || errors.Is(err, ErrRefused) {
			t.Errorf("without signers, a %s gave %v", name, err)
		}
		late := func(after time.Duration) feed.Lead { return feed.Lead{IsWitnessed: after > 5*time.Second} }
		if err := throughLaggingNodes(t, late, c.ask); !errors.Is(err, c.want) {
			t.Errorf("once the signers are back, a %s gave %v", name, err)
		}
	}
}

func TestASlowClockDoesNotHideTheLagOfNodesThatKnowTheTime(t *testing.T) {
	t.Parallel()
	const slow = time.Minute
	for _, c := range []struct {
		leads []time.Duration
		want  time.Duration
	}{
		{[]time.Duration{slow}, slow},
		{[]time.Duration{0, slow, slow}, slow},
		{[]time.Duration{time.Hour, slow, slow}, slow},
		{[]time.Duration{time.Hour, 0, 0}, 0},
		{[]time.Duration{time.Hour, 0}, 0},
	} {
		urls := dating(t, c.leads...)
		urls[0] = strings.Replace(urls[0], "http", "ws", 1)
		clock := newSignersClock(feed.Reader{}, []string{"unused:1"}, ethrpc.Dial(1, dating(t, 0)...), ethrpc.Dial(2, urls...))
		got := clock.ask().By
		for tries := 0; got == 0 && c.want > 0 && tries < 10; tries++ { // A node that takes 2 s counts as down.
			got = clock.ask().By
		}
		if got > c.want || got < c.want-10*time.Second {
			t.Errorf("with the nodes ahead by %v, this clock is %s slow", c.leads, got)
		}
	}
}

// The nodes share the slow clock, as on one machine.
func TestASlowClockDoesNotHideTheLagFromAStatusWithoutSigners(t *testing.T) {
	t.Parallel()
	status := func(ctx context.Context, c *Client) error {
		_, err := c.StatusOf(ctx, transfer.ID{Direction: protocol.Deposits, Number: 1})
		return err
	}
	if err := throughLaggingNodes(t, unheard, status); !errors.Is(err, errUnwitnessed) || !strings.Contains(err.Error(), "0 of") {
		t.Errorf("blocks from before the question gave a stage, or did not say what they show: %v", err)
	}
	late := func(after time.Duration) feed.Lead { return feed.Lead{IsWitnessed: after > 5*time.Second} }
	if err := throughLaggingNodes(t, late, status); err != nil {
		t.Errorf("once the signers are back: %v", err)
	}
}

// No signer is heard, and the clock is a minute slow. Brindle's node lags by as much, and Ashgrove's has the payment's block.
func TestAPaymentsOwnBlockGivesTheTimeWithoutSigners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var news absence
		clock := &signersClock{ask: func() feed.Lead { return feed.Lead{} }}
		at := func(number uint64, ahead time.Duration) *endpoint {
			head := ethrpc.Header{Number: number, Hash: common.Hash{1, byte(number)}, Time: uint64(time.Now().Add(ahead).Unix())}
			return &endpoint{clock: clock, view: &ethrpc.View{Block: head}}
		}
		_, _ = news.provedBy(views{at(1, 0), at(1, 0)})
		news.Paid[protocol.Ashgrove] = 2
		for second := range uint64(70) {
			time.Sleep(time.Second)
			now := views{at(2+second, time.Minute), at(2+second, 0)}
			if proved, doubt := news.showsCurrent(now, protocol.Ashgrove); !proved || doubt != nil {
				t.Fatalf("its own block proves nothing: %v", doubt)
			}
			if proved, doubt := news.showsCurrent(now, protocol.Sides[:]...); doubt != nil || proved && second < 55 || !proved && second > 60 {
				t.Fatalf("after %d s, Brindle is shown to be current: %t, %v", second, proved, doubt)
			}
		}
	})
}

// The machine, with its clocks and its nodes, is suspended for a minute just after the signers have confirmed the time.
func TestTheTimeIsConfirmedAgainForEachQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slowBy atomic.Int64
		clock := &signersClock{ask: func() feed.Lead { return feed.Lead{By: time.Duration(slowBy.Load()), IsWitnessed: true} }}
		wait := func() time.Duration {
			var missing absence
			for began := time.Now(); ; time.Sleep(time.Second) {
				stamp := time.Now().Unix()
				at := &endpoint{clock: clock, view: &ethrpc.View{Block: ethrpc.Header{Hash: common.Hash{1, byte(stamp)}, Time: uint64(stamp)}}}
				if proved, doubt := missing.provedBy(views{at, at}, protocol.Sides[:]...); proved || doubt != nil {
					return time.Since(began)
				}
			}
		}
		if took := wait(); took > time.Second {
			t.Errorf("with a true clock, the proof took %s", took)
		}
		slowBy.Store(int64(time.Minute))
		if took := wait(); took <= time.Minute || took > time.Minute+time.Second {
			t.Errorf("a block that was made %s before the question proved an absence", time.Minute-took)
		}
	})
}

// A liar sides first with the node that has the transaction's block, and then with one that is a second behind.
func TestAViewThatStepsBackIsNoReorg(t *testing.T) {
	tx := common.Hash{7}
	for name, isAlone := range map[string]bool{"below the transaction's block": false, "with one node of the other ledger": true} {
		w := waiter{tx: tx, inBlock: &transfer.Transfer{Direction: protocol.Deposits, Source: transfer.Tx{Hash: tx, Block: 100}}}
		other := &endpoint{view: new(ethrpc.View)}
		first := uint64(98)
		if isAlone {
			other.isAlone, other.doubt, first = true, ErrCannotTell, 101
		}
		for block := first; block < first+2; block++ {
			at := &endpoint{view: &ethrpc.View{Block: ethrpc.Header{Number: block, Hash: common.Hash{1, byte(block)}, Time: uint64(time.Now().Unix()) + 1}}}
			if over, err := w.dropped(views{at, other}, nil); over || w.last != nil {
				t.Errorf("%s, it reports %+v, %v", name, w.last, err)
			}
		}
	}
}

// A payment has been under way for a minute when it is refused. The signers were out of reach only as it began.
func TestALateRefusalWaitsForTheSignersToBeAskedAgain(t *testing.T) {
	t.Parallel()
	for _, areBack := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var news absence
			began := time.Now()
			clock := &signersClock{ask: func() feed.Lead { return feed.Lead{IsWitnessed: areBack && time.Since(began) > time.Second} }}
			now := func() views {
				stamp := time.Now().Unix()
				at := &endpoint{clock: clock, view: &ethrpc.View{Block: ethrpc.Header{Hash: common.Hash{1, byte(stamp)}, Time: uint64(stamp)}}}
				return views{at, at}
			}
			_, _ = news.provedBy(now())
			time.Sleep(time.Minute)
			var proved bool
			var doubt error
			for !proved && doubt == nil && time.Since(began) < time.Minute+2*witnessWait {
				proved, doubt = news.showsCurrent(now(), protocol.Sides[:]...)
				time.Sleep(recheckEvery)
			}
			if proved != areBack || errors.Is(doubt, errUnwitnessed) == areBack {
				t.Errorf("the signers are back: %t, and the refusal is proved: %t, %v", areBack, proved, doubt)
			}
		})
	}
}

// The feeds are reached through a proxy. Its error pages have this machine's slow time, and what it has cached is old.
func TestAProxyDoesNotConfirmASlowClockInTheSignersPlace(t *testing.T) {
	t.Parallel()
	const slow = time.Minute
	for _, areUp := range []bool{false, true} {
		var cached sync.Map
		var isWarm atomic.Bool
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, isHit := cached.LoadOrStore(r.URL.String(), true); !areUp {
				w.WriteHeader(http.StatusBadGateway)
			} else if !isHit && isWarm.Load() {
				w.Header().Set("Date", time.Now().Add(slow).UTC().Format(http.TimeFormat))
			}
		}))
		t.Cleanup(proxy.Close)
		signers := []string{proxy.URL + "/1", proxy.URL + "/2", proxy.URL + "/3"}
		for _, signer := range signers { // This was a minute ago, when the signers' clocks read as this one does now.
			_, _ = feed.Reader{}.Time(t.Context(), signer)
		}
		isWarm.Store(true)
		if lead := (feed.Reader{}).Lead(t.Context(), signers); lead.IsWitnessed && lead.By < slow/2 {
			t.Errorf("the signers are up: %t, and seem to confirm that this clock is %s slow", areUp, lead.By)
		}
	}
}

// The proxy sends every request to its own page, which has this machine's slow time.
func TestAProxysOwnPageDoesNotConfirmTheTime(t *testing.T) {
	t.Parallel()
	for _, redirects := range []bool{true, false} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if redirects && r.URL.Path != "/login" {
				http.Redirect(w, r, "/login", http.StatusFound)
			}
			w.Header().Set("Content-Type", "text/html")
		}))
		t.Cleanup(proxy.Close)
		if lead := (feed.Reader{}).Lead(t.Context(), []string{proxy.URL + "/1", proxy.URL + "/2", proxy.URL + "/3"}); lead.IsWitnessed {
			t.Errorf("it redirects: %t, and passed for three signers", redirects)
		}
	}
}
