package sending

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// question asks a client something, and returns the blocks that the answer names.
type question func(context.Context, *Client) (transfer.AsOf, error)

func askStatus(id transfer.ID) question {
	return func(ctx context.Context, c *Client) (transfer.AsOf, error) {
		got, err := c.StatusOf(ctx, id)
		if unknown, ok := errors.AsType[*reading.UnknownError](err); ok {
			return unknown.AsOf, nil
		}
		return got.AsOf, err
	}
}

// askedWorld has a final payout and a deposit that is confirming. The time is that of its newest block.
func askedWorld(t *testing.T) (*audittest.World, time.Time, map[string]question) {
	w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, enginetest.Sender)
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	w.Brindle.Pass(3)
	w.Relay()
	w.Ashgrove.Pass(3)
	w.Brindle.Pass(1)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	return w, time.Unix(int64(w.Ashgrove.Tip().Time), 0), map[string]question{
		"final":      askStatus(enginetest.FirstPayout),
		"confirming": askStatus(enginetest.FirstDeposit),
		"unknown":    askStatus(transfer.ID{Direction: protocol.Deposits, Number: 2}),
		"balance": func(ctx context.Context, c *Client) (transfer.AsOf, error) {
			got, err := c.Balance(ctx, enginetest.Sender)
			return got.AsOf, err
		},
		"quote": func(ctx context.Context, c *Client) (transfer.AsOf, error) {
			got, err := c.Quote(ctx, protocol.Deposits, protocol.Unit)
			return got.AsOf, err
		},
	}
}

func withDefaultAge(c *Client) *Client {
	c.Ledgers[protocol.Ashgrove].MaxHeadAge, c.Ledgers[protocol.Brindle].MaxHeadAge = reading.DefaultMaxHeadAge, reading.DefaultMaxHeadAge
	return c
}

// No block is made after the question, and no signer can be reached.
func TestEveryAnswerComesAtOnceUnlessTheBlocksAreOld(t *testing.T) {
	t.Parallel()
	w, made, questions := askedWorld(t)
	for name, ask := range questions {
		for _, age := range []time.Duration{30 * time.Second, reading.DefaultMaxHeadAge + time.Second} {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(made.Add(age)))
				c := withDefaultAge(inMemory(w))
				c.Settings.Signers = []string{"unused:1", "unused:2", "unused:3"}
				asOf, err := ask(t.Context(), c)
				if age > reading.DefaultMaxHeadAge && name != "final" {
					if !errors.Is(err, reading.ErrCannotTell) || errors.Is(err, reading.ErrUnknown) {
						t.Errorf("%s, from blocks that are %s old: %v", name, age, err)
					}
				} else if err != nil || asOf != enginetest.TipsOf(w.Ashgrove, w.Brindle) {
					t.Errorf("%s, from blocks that are %s old, is as of %+v: %v", name, age, asOf, err)
				}
				if took := time.Since(made.Add(age)); took > 0 {
					t.Errorf("%s took %s", name, took)
				}
			})
		}
	}
}

// delayed is a node that stays at one block until some time, and then has later ones.
type delayed struct {
	*evmtest.Node
	before ethrpc.Header
	until  time.Time
}

func (d delayed) Head(ctx context.Context) (ethrpc.Header, error) {
	if time.Now().Before(d.until) {
		return d.before, nil
	}
	return d.Node.Head(ctx)
}

// A slow clock, or a ledger that stamps its blocks ahead, makes the blocks of nodes that lag look new. No reader can see that.
// Each answer must still be true of the blocks that it names, and a caller that knows of a later block gets no earlier answer.
func TestALagThatTheClockHidesMakesNoAnswerFalse(t *testing.T) {
	t.Parallel()
	w, made, questions := askedWorld(t)
	before, old := w.Ashgrove.Tip().Header, enginetest.TipsOf(w.Ashgrove, w.Brindle)
	funds := must.Get(inMemory(w).Balance(t.Context(), enginetest.Sender)).Ashgrove.Tokens
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, 5*protocol.Unit)
	second, paid := transfer.ID{Direction: protocol.Deposits, Number: 2}, transfer.MinBlockOn(protocol.Ashgrove, w.Ashgrove.Tip().Number)
	for _, lag := range []time.Duration{3 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(made))
			c := withDefaultAge(clientOf(w, ethrpc.NewQuorum(delayed{w.Ashgrove, before, made.Add(lag)}), ethrpc.NewQuorum(w.Brindle)))
			for name, ask := range questions {
				if asOf, err := ask(t.Context(), c); err != nil || asOf != old {
					t.Errorf("%s is as of %+v: %v", name, asOf, err)
				}
			}
			if got := must.Get(c.Balance(t.Context(), enginetest.Sender)); got.Ashgrove.Tokens != funds {
				t.Errorf("the balance is %s, and was %s in the block that it names", got.Ashgrove.Tokens, funds)
			}
			if _, err := c.StatusOf(t.Context(), second); !strings.Contains(fmt.Sprint(err), "no such transfer up to "+old.Blocks(audittest.Deployment)) {
				t.Errorf("the later deposit gives %v", err)
			}

			err := c.Await(t.Context(), paid)
			if lag > reading.CatchUpFor {
				if _, later := c.Balance(t.Context(), enginetest.Sender); !errors.Is(err, reading.ErrCannotTell) || time.Since(made) != reading.CatchUpFor || later != nil {
					t.Errorf("after %s, the wait for a block gives %v, and the next balance %v", time.Since(made), err, later)
				}
			} else if got, later := c.StatusOf(t.Context(), second); err != nil || later != nil || !got.AsOf.Reaches(paid) {
				t.Errorf("once the block has come, the deposit is %+v: %v, %v", got, err, later)
			}
		})
	}
}

// The URL leads first to a node that has the payment, and then to one that lacks it.
func TestAClientNeverAnswersFromBeforeItsOwnPayment(t *testing.T) {
	t.Parallel()
	w, order := audittest.New(t, enginetest.Sender), Deposit(enginetest.Creditor, protocol.Unit, "rent")
	lagging := enginetest.Served(t, w.Ashgrove)
	w.Must(w.Ashgrove.Mine(enginetest.Paying(order.To, order.Amount, order.Reference)))
	var node atomic.Pointer[string]
	current := enginetest.Served(t, w.Ashgrove)
	node.Store(&current)
	c := dialed(t, w, evmtest.Balance(t, func(evmtest.Request) string { return *node.Load() }))
	sent := must.Get(c.Submit(t.Context(), evmtest.Key(9), Authorization{Order: order, From: enginetest.Sender}))

	node.Store(&lagging)
	if got, err := c.Status(t.Context(), sent.Tx); !errors.Is(err, reading.ErrCannotTell) || errors.Is(err, reading.ErrUnknown) {
		t.Errorf("through the node that lags, it gives %+v: %v", got, err)
	}
	node.Store(&current)
	if got, err := c.Status(t.Context(), sent.Tx); err != nil || got[0].Ref != order.Ref() {
		t.Errorf("through the other, it gives %+v: %v", got, err)
	}
}

// reorging replaces the newest block of its ledger just before it first gives logs.
type reorging struct {
	*evmtest.Node
	once func()
}

func (r reorging) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	r.once()
	return r.Node.Logs(ctx, query)
}

// Both branches have an equal deposit in the block, each in another transaction.
func TestAReorgDuringAReadMixesNoBranches(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, enginetest.Sender)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	node := reorging{w.Ashgrove, sync.OnceFunc(func() { w.Ashgrove.Rebuild(w.Ashgrove.Tip().Txs) })}
	got, err := clientOf(w, ethrpc.NewQuorum(node), ethrpc.NewQuorum(w.Brindle)).StatusOf(t.Context(), enginetest.FirstDeposit)
	if err != nil || got.Source.Hash != enginetest.LastTx(w.Ashgrove) || got.AsOf != enginetest.TipsOf(w.Ashgrove, w.Brindle) {
		t.Errorf("it gives %+v: %v", got, err)
	}
}

// The counts are for Ashgrove's one node, once it is connected.
func TestAnAnswerTakesFewRequests(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, enginetest.Sender)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	tx := enginetest.LastTx(w.Ashgrove)
	w.Relay()
	w.Ashgrove.Pass(1_100)
	node := enginetest.Served(t, w.Ashgrove)
	for name, c := range map[string]struct {
		ask  func(*Client) error
		want error
		most int64
	}{
		"balance": {func(c *Client) error { _, err := c.Balance(t.Context(), enginetest.Sender); return err }, nil, 6},
		"quote":   {func(c *Client) error { _, err := c.Quote(t.Context(), protocol.Deposits, protocol.Unit); return err }, nil, 3},
		"final":   {func(c *Client) error { _, err := c.Status(t.Context(), tx); return err }, nil, 8},
		"unknown": {func(c *Client) error { _, err := c.Status(t.Context(), common.Hash{7}); return err }, reading.ErrUnknown, 6},
	} {
		var requests atomic.Int64
		bridge := dialed(t, w, evmtest.Balance(t, func(r evmtest.Request) string {
			if r.Method != "eth_chainId" {
				requests.Add(1)
			}
			return node
		})+ethrpc.OneNode)
		if err := c.ask(bridge); !errors.Is(err, c.want) || requests.Load() > c.most {
			t.Errorf("%s took %d requests: %v", name, requests.Load(), err)
		}
	}
}

// One node of three is down, and a reorg reaches one of the others half a second before the last.
func TestNodesThatDifferForAMomentFailNoAnswer(t *testing.T) {
	t.Parallel()
	w, made, questions := askedWorld(t)
	replaced := w.Ashgrove.Tip().Header
	w.Ashgrove.Reorg(1, true)
	questions["await"] = func(ctx context.Context, c *Client) (transfer.AsOf, error) {
		return enginetest.TipsOf(w.Ashgrove, w.Brindle), c.Await(ctx, transfer.MinBlockOn(protocol.Ashgrove, replaced.Number))
	}
	for name, ask := range questions {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(made))
			late, down := delayed{enginetest.CloneOf(w.Ashgrove), replaced, made.Add(time.Second / 2)}, &evmtest.Node{Chain: enginetest.CloneOf(w.Ashgrove).Chain, Down: true}
			c := clientOf(w, ethrpc.NewQuorum(w.Ashgrove, late, down), ethrpc.NewQuorum(w.Brindle))
			if asOf, err := ask(t.Context(), c); err != nil || asOf != enginetest.TipsOf(w.Ashgrove, w.Brindle) {
				t.Errorf("%s is as of %+v: %v", name, asOf, err)
			}
		})
	}
}

// The key has no money. A later block may have given it some, so old blocks must not end its order.
func TestARefusalRestsOnlyOnRecentBlocks(t *testing.T) {
	t.Parallel()
	w, made, _ := askedWorld(t)
	for age, isRefused := range map[time.Duration]bool{30 * time.Second: true, reading.DefaultMaxHeadAge + time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(made.Add(age)))
			_, err := withDefaultAge(inMemory(w)).Authorize(t.Context(), evmtest.Key(9), Deposit(enginetest.Creditor, protocol.Unit, "rent"), time.Hour)
			if errors.Is(err, reading.ErrRefused) != isRefused || errors.Is(err, reading.ErrCannotTell) == isRefused {
				t.Errorf("from blocks that are %s old: %v", age, err)
			}
		})
	}
}

// shortening goes to a shorter branch just before it first gives logs, and refuses a range that ends beyond its head.
type shortening struct{ reorging }

func (s shortening) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if s.once(); query.ToBlock != nil && query.ToBlock.Uint64() > s.Tip().Number {
		return nil, bridgetest.Refusal("block range extends beyond current head block")
	}
	return s.Node.Logs(ctx, query)
}

func TestAReorgToAShorterBranchDuringAReadFailsNoAnswer(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, enginetest.Sender)
	fork := w.Ashgrove.Tip().Number
	w.Ashgrove.Pass(2)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	node := shortening{reorging{w.Ashgrove, sync.OnceFunc(func() {
		w.Ashgrove.Rewind(fork)
		w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	})}}
	got, err := clientOf(w, ethrpc.NewQuorum(node), ethrpc.NewQuorum(w.Brindle)).StatusOf(t.Context(), enginetest.FirstDeposit)
	if err != nil || got.Source.Block != fork+1 || got.AsOf != enginetest.TipsOf(w.Ashgrove, w.Brindle) {
		t.Errorf("it gives %+v: %v", got, err)
	}
}
