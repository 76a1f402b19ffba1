package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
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
