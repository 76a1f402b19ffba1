package client

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// A view stands still at its block, as a node does that has been cut off. The deposit is minted 20 s before the question.
func TestALoneNodeThatIsCutOffDoesNotPassForCurrent(t *testing.T) {
	w := audittest.New(t, sender)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	w.Brindle.Pass(1)
	c := &Client{deployment: audittest.Deployment}
	cutOff := func(side protocol.Side) *endpoint {
		end := w.End(side)
		end.RPC = must.Get(ethrpc.Current(t.Context(), end.RPC, anyAge))
		return &endpoint{Bridge: end, contract: end.Bridge, nodes: ethrpc.Dial(end.ChainID, "unused:"), maxHeadAge: defaultMaxHeadAge}
	}
	c.ashgrove, c.brindle = cutOff(protocol.Ashgrove), cutOff(protocol.Brindle)
	w.Relay()
	if got := statusOf(t, w, protocol.Deposits, 1); got.Stage != transfer.Minted {
		t.Fatalf("through current nodes it is %s", got.Stage)
	}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Unix(int64(w.Brindle.Tip().Time), 0).Add(20 * time.Second)))
		if got, err := c.StatusOf(t.Context(), transfer.ID{Direction: protocol.Deposits, Number: 1}); err == nil {
			t.Errorf("a minted deposit is %s", got.Stage)
		}
	})
}

// resuming is a node that stands still until some time, and then has a later block.
type resuming struct {
	*evmtest.Node
	before ethrpc.Header
	at     time.Time
}

func (r resuming) Head(ctx context.Context) (ethrpc.Header, error) {
	if time.Now().Before(r.at) {
		return r.before, nil
	}
	return r.Node.Head(ctx)
}

func TestNothingButWhatIsFinalRestsOnABlockFromBeforeTheQuestion(t *testing.T) {
	t.Parallel()
	w, order := audittest.NewDeep(t, [3]uint32{3, 3, 3}, sender), Deposit(creditor, protocol.Unit, "rent")
	w.Send(protocol.Payouts, sender, creditor, protocol.Unit)
	w.Brindle.Pass(3)
	w.Relay()
	w.Ashgrove.Pass(3)
	w.Must(w.Ashgrove.Mine(evmtest.Tx{
		From: sender, To: audittest.Deployment.Ashgrove.Bridge,
		Data: vault.PackDepositMany([]bindings.IVaultDeposit{order.asDeposit()}, new(paymentLookup).sequence()),
	}))
	before := [...]ethrpc.Header{w.Ashgrove.Tip().Header, w.Brindle.Tip().Header}
	asked := time.Unix(int64(max(before[0].Time, before[1].Time)), 0).Add(5 * time.Second)
	for _, side := range protocol.Sides {
		w.Source(side.Outbound()).MinePending(uint64(asked.Unix()) + 10)
	}
	statusOf := func(direction protocol.Direction) func(context.Context, *Client) error {
		return func(ctx context.Context, c *Client) error {
			_, err := c.StatusOf(ctx, transfer.ID{Direction: direction, Number: 1})
			return err
		}
	}
	for name, ask := range map[string]func(context.Context, *Client) error{
		"final":   statusOf(protocol.Payouts),
		"status":  statusOf(protocol.Deposits),
		"balance": func(ctx context.Context, c *Client) error { _, err := c.Balance(ctx, sender); return err },
		"quote":   func(ctx context.Context, c *Client) error { _, err := c.Quote(ctx, protocol.Deposits, 1); return err },
		"new block": func(ctx context.Context, c *Client) error {
			return ethrpc.AwaitNewBlock(ctx, c.ashgrove.RPC, ethrpc.Freshness{})
		},
		"refusal": func(ctx context.Context, c *Client) error {
			_, err := c.Authorize(ctx, evmtest.Key(9), order, time.Hour)
			return err
		},
		"paid already": func(ctx context.Context, c *Client) error {
			_, err := c.Submit(ctx, evmtest.Key(9), Authorization{Order: order, From: sender})
			return err
		},
	} {
		for _, cutFor := range []time.Duration{10 * time.Second, time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(asked))
				at := func(side protocol.Side) *endpoint {
					end := w.End(side)
					end.RPC = resuming{w.Source(side.Outbound()), before[side], asked.Add(cutFor)}
					return &endpoint{Bridge: end, contract: end.Bridge, nodes: ethrpc.Dial(end.ChainID, "unused:"), maxHeadAge: defaultMaxHeadAge}
				}
				err := ask(t.Context(), &Client{deployment: audittest.Deployment, ashgrove: at(protocol.Ashgrove), brindle: at(protocol.Brindle)})
				took, isRight := time.Since(asked), false
				switch {
				case name == "final":
					isRight = err == nil && took == 0
				case cutFor == time.Hour:
					isRight = errors.Is(err, ErrCannotTell) && !errors.Is(err, ErrRefused)
				default:
					isRight = took >= cutFor && took <= cutFor+2*recheckEvery && (err == nil && name != "refusal" || name == "refusal" && errors.Is(err, ErrRefused))
				}
				if !isRight {
					t.Errorf("%s, with the nodes cut off for %s: after %s, %v", name, cutFor, took, err)
				}
			})
		}
	}
}

// askOnIdleLedgers asks about a minted deposit and a balance through a node of Brindle, ten minutes after the last block. If the
// ledgers go on, each makes a block 20 s later.
func askOnIdleLedgers(t *testing.T, w *audittest.World, brindle *evmtest.Node, goesOn bool) (got transfer.Transfer, status, balance error) {
	asked := time.Unix(int64(w.Brindle.Tip().Time), 0).Add(10 * time.Minute)
	nodes := [...]resuming{{w.Ashgrove, w.Ashgrove.Tip().Header, asked.Add(20 * time.Second)}, {brindle, brindle.Tip().Header, asked.Add(20 * time.Second)}}
	for _, side := range protocol.Sides {
		if goesOn {
			w.Source(side.Outbound()).MinePending(uint64(asked.Unix()) + 20)
		}
	}
	ask := func(question func(*Client)) {
		synctest.Test(t, func(*testing.T) {
			time.Sleep(time.Until(asked))
			at := func(side protocol.Side) *endpoint {
				return &endpoint{
					Bridge: bridge.Bridge{RPC: nodes[side], End: w.End(side).End}, contract: w.End(side).Bridge, nodes: ethrpc.Dial(1, "unused:"),
					maxHeadAge: time.Hour,
				}
			}
			question(&Client{deployment: audittest.Deployment, ashgrove: at(protocol.Ashgrove), brindle: at(protocol.Brindle)})
			if took := time.Since(asked); took > time.Minute {
				t.Errorf("the answer took %s", took)
			}
		})
	}
	ask(func(c *Client) {
		got, status = c.StatusOf(context.Background(), transfer.ID{Direction: protocol.Deposits, Number: 1})
	})
	ask(func(c *Client) { _, balance = c.Balance(context.Background(), creditor) })
	return got, status, balance
}

// The signers are not asked for their blocks, so this holds however many are cut off too, or lie.
func TestANodeOfAnIdleLedgerThatIsCutOffDoesNotPassForCurrent(t *testing.T) {
	t.Parallel()
	for _, goesOn := range []bool{false, true} {
		w := audittest.New(t, sender)
		w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
		cutOff := cloneOf(w.Brindle)
		w.Relay()
		got, status, balance := askOnIdleLedgers(t, w, cutOff, goesOn)
		if !errors.Is(status, ErrCannotTell) || !errors.Is(balance, ErrCannotTell) {
			t.Fatalf("a minted deposit is %s: %v. The balance gave %v", got.Stage, status, balance)
		}
		if !strings.Contains(status.Error(), ": signing, from") || !strings.Contains(balance.Error(), ", 0 backed tokens") {
			t.Errorf("the errors do not say what the nodes show: %v, and %v", status, balance)
		}
	}
}

func TestAnIdleLedgerIsShownToBeCurrentByANewBlock(t *testing.T) {
	t.Parallel()
	for _, goesOn := range []bool{false, true} {
		w := audittest.New(t, sender)
		w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
		w.Relay()
		got, status, balance := askOnIdleLedgers(t, w, w.Brindle, goesOn)
		if status != nil || got.Stage != transfer.Minted { // It is final.
			t.Errorf("a current node says %s: %v", got.Stage, status)
		}
		if goesOn && balance != nil || !goesOn && !errors.Is(balance, ErrCannotTell) {
			t.Errorf("there is a new block: %t, and the balance gave %v", goesOn, balance)
		}
	}
}

func TestANodeOfAnIdleLedgerThatIsCutOffOnAReplacedBranchDoesNotPassForCurrent(t *testing.T) {
	t.Parallel()
	for longerBy := range 2 {
		w := audittest.New(t, sender)
		w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
		replaced := cloneOf(w.Brindle)
		for w.Relay(); replaced.Tip().Number < w.Brindle.Tip().Number+uint64(longerBy); {
			replaced.MinePending(replaced.Tip().Time + 1)
		}
		replaced.Reorg(1, false) // A clone would repeat the hash of the original's next block.
		if got, err, _ := askOnIdleLedgers(t, w, replaced, false); !errors.Is(err, ErrCannotTell) {
			t.Errorf("on a branch that is longer by %d, a minted deposit is %s: %v", longerBy, got.Stage, err)
		}
	}
}

func TestALiarsClockDoesNotHoldAWaitOnceTheOtherSignersAreBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked := time.Now()
		clock := &signersClock{ask: func() feed.Lead {
			if time.Since(asked) < time.Second {
				return feed.Lead{By: 1_000 * time.Hour, IsWitnessed: true}
			}
			return feed.Lead{IsWitnessed: true}
		}}
		for range 2 * clockKeeps / time.Second {
			clock.correct(asked)
			time.Sleep(time.Second)
		}
		if got, isKnown := clock.correct(asked); !isKnown || !got.Equal(asked) {
			t.Errorf("it still waits for a block of %s", got)
		}
	})
}

// balancing is a URL with two nodes. One has stopped at an old block, and answers whenever lags says so.
type balancing struct {
	*evmtest.Node
	old  ethrpc.Header
	lags func() bool
}

func (b balancing) Head(ctx context.Context) (ethrpc.Header, error) {
	if b.lags() {
		return b.old, nil
	}
	return b.Node.Head(ctx)
}

// The node that has stopped lacks the sender's money. The other answers only the wait for a new block, and then for good.
func TestARefusalIsNotRepeatedOnTheWordOfTheNodeThatLags(t *testing.T) {
	t.Parallel()
	w, key := audittest.New(t, sender), evmtest.Key(9)
	before := [...]ethrpc.Header{w.Ashgrove.Tip().Header, w.Brindle.Tip().Header}
	w.Send(protocol.Deposits, sender, key.Address(), protocol.Unit)
	w.Relay()
	asked := time.Unix(int64(max(w.Ashgrove.Tip().Time, w.Brindle.Tip().Time)), 0).Add(5 * time.Second)
	for _, side := range protocol.Sides {
		w.Source(side.Outbound()).MinePending(uint64(asked.Unix()) + 1)
	}
	for _, lagsFor := range []time.Duration{3 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(asked))
			var wasCurrent atomic.Bool
			lags := func() bool {
				return time.Since(asked) < lagsFor && (time.Since(asked) < time.Second || wasCurrent.Swap(true))
			}
			at := func(side protocol.Side, node ethrpc.Client) *endpoint {
				end := bridge.Bridge{RPC: node, End: w.End(side).End}
				return &endpoint{Bridge: end, contract: end.Bridge, nodes: ethrpc.Dial(end.ChainID, "unused:"), maxHeadAge: defaultMaxHeadAge}
			}
			c := &Client{
				deployment: audittest.Deployment, ashgrove: at(protocol.Ashgrove, resuming{w.Ashgrove, before[0], asked.Add(time.Second)}),
				brindle: at(protocol.Brindle, balancing{w.Brindle, before[1], lags}),
			}
			_, err := c.Authorize(t.Context(), key, Burn(creditor, protocol.Unit, "rent"), time.Hour)
			if errors.Is(err, ErrRefused) || (err != nil) != (lagsFor == time.Hour) {
				t.Errorf("with a node that answers for %s: %v", lagsFor, err)
			}
		})
	}
}

func TestWhatCannotBeToldIsNotSaidToHaveMovedNoMoney(t *testing.T) {
	for _, stage := range []transfer.Stage{transfer.Failed, transfer.Reorged, transfer.Pending} {
		said := (&Client{deployment: audittest.Deployment}).outline(transfer.Transfer{Direction: protocol.Deposits, Stage: stage})
		if strings.Contains(said, "no money") {
			t.Error(said)
		}
	}
}
