package sending

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestADepositThatWouldExpireUnderALateTagIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		lag     time.Duration
		order   Order
		refused bool
	}{
		"the tag is within its allowance":      {lag: protocol.TagAllowance},
		"the lifetime covers the rest":         {lag: protocol.TagAllowance + 30*time.Minute},
		"the tag is later than that":           {lag: protocol.TagAllowance + time.Hour, refused: true},
		"the order has a longer lifetime":      {lag: protocol.TagAllowance + time.Hour, order: Order{Lifetime: 2 * time.Hour}},
		"the sender chose to ignore the queue": {lag: protocol.TagAllowance + time.Hour, order: Order{IgnoreQueue: true}},
	} {
		t.Run(name, func(t *testing.T) {
			w := audittest.NewTagged(t, enginetest.Sender)
			w.Ashgrove.Finalized = w.Ashgrove.Tip().Number
			w.Ashgrove.MinePending(w.Ashgrove.Tip().Time + uint64(c.lag/time.Second))
			order, bridge := Deposit(enginetest.Creditor, protocol.Unit, "rent"), inMemory(w)
			order.Lifetime, order.IgnoreQueue = c.order.Lifetime, c.order.IgnoreQueue
			err := bridge.preflight(t.Context(), must.Get(bridge.Ledgers[protocol.Ashgrove].Look(t.Context())), &payment{from: enginetest.Sender, orders: []Order{order}})
			if quote := must.Get(bridge.QuoteOrder(t.Context(), enginetest.Sender, order)); quote.Fits == c.refused {
				t.Errorf("the quote is %+v", quote)
			}
			if isRefusal := errors.Is(err, reading.ErrRefused) && strings.Contains(err.Error(), "Late finality"); isRefusal != c.refused || (err != nil) != c.refused {
				t.Errorf("the check gave %v", err)
			}
		})
	}
}

func TestAQuoteDoesNotFitADepositThatTheDollarWouldRevert(t *testing.T) {
	for why, stop := range map[string][]byte{
		"has paused it":                          reading.Token.PackPause(),
		"blacklisted " + enginetest.Sender.Hex(): reading.Token.PackBlacklist(enginetest.Sender),
		"blacklisted " + audittest.Deployment.Ashgrove.Custodian.Hex(): reading.Token.PackBlacklist(audittest.Deployment.Ashgrove.Custodian),
	} {
		w := audittest.New(t, enginetest.Sender)
		w.Issue(stop)
		if quote := must.Get(inMemory(w).QuoteOrder(t.Context(), enginetest.Sender, Deposit(enginetest.Creditor, protocol.Unit, "r"))); quote.Fits || !strings.Contains(quote.Refusal, why) {
			t.Errorf("want %q, and the quote is %+v", why, quote)
		}
	}
}

func TestTheContractsOfBothLedgersAreRefusedAtEverySpeed(t *testing.T) {
	goChained(t, protocol.Brindle, func(c *chained) {
		var orders []Order
		for _, side := range protocol.Sides {
			contracts := c.World.Status(side).Contracts
			orders = append(orders, Burn(contracts.Governance, enginetest.Dollar, ""), Burn(contracts.References, enginetest.Dollar, ""), Burn(contracts.Slot, enginetest.Dollar, ""))
		}
		chain, _ := c.start()
		for _, instant := range []bool{false, true} {
			for i, verdict := range must.Get(chain.Check(c.ctx, orders, CheckOptions{Instant: instant})).Verdicts {
				if verdict.Obstacle != RecipientRefused {
					c.t.Errorf("instant is %t, and the verdict on %s is %v", instant, orders[i].To, verdict)
				}
			}
		}
	})
}

func TestAQuoteAndItsPaymentAgree(t *testing.T) {
	key, blocked := evmtest.Key(9), common.Address{8}
	for why, c := range map[string]struct {
		order   Order
		prepare func(*audittest.World)
	}{
		"":                   {order: Deposit(enginetest.Creditor, protocol.Unit, "r")},
		"looks the same":     {order: Deposit(enginetest.Creditor, protocol.Unit, "r ")},
		"less than":          {order: Deposit(enginetest.Creditor, protocol.Unit/2, "r")},
		"more than":          {order: Burn(enginetest.Creditor, protocol.DefaultLaneLimits.Max()+1, "r")},
		"nobody could spend": {order: Deposit(audittest.Deployment.Brindle.Bridge, protocol.Unit, "r")},
		"and needs": {Deposit(enginetest.Creditor, 3*protocol.Unit, "r"), func(w *audittest.World) {
			w.Ashgrove.SetBalance(audittest.Deployment.Ashgrove.Token, key.Address(), uint64(2*protocol.Unit))
		}},
		"refuses to credit": {Deposit(blocked, protocol.Unit, "r"), func(w *audittest.World) {
			w.Must(w.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(blocked, true)))
		}},
		"issuer blocks": {Burn(blocked, protocol.Unit, "r"), func(w *audittest.World) { w.Issue(reading.Token.PackBlacklist(blocked)) }},
		"is paused": {Deposit(enginetest.Creditor, protocol.Unit, "r"), func(w *audittest.World) {
			w.Must(w.Govern(protocol.Deposits, bridge.Minter.PackPause()))
		}},
	} {
		w := audittest.New(t, key.Address())
		w.Must(w.Execute(protocol.Payouts, bridge.Endpoint.PackSetTerms(bindings.Terms{Minimum: reading.BigOf(uint64(protocol.Unit)), FeeRecipient: enginetest.Admin})))
		if c.prepare != nil {
			c.prepare(w)
		}
		bridge := dialed(t, w, enginetest.Served(t, w.Ashgrove))
		_, refusal := bridge.Authorize(t.Context(), key, c.order, time.Hour)
		quote, err := bridge.QuoteOrder(t.Context(), key.Address(), c.order)
		if errors.Is(err, reading.ErrRefused) {
			quote.Refusal, err = reading.ReasonOf(err).Error(), nil
		}
		switch {
		case err != nil || quote.Fits != (why == "") || (quote.Refusal == "") != (why == "") || !strings.Contains(quote.Refusal, why):
			t.Errorf("want %q, and the quote is %+v: %v", why, quote, err)
		case errors.Is(refusal, reading.ErrRefused) != (why != "") || refusal != nil && !strings.Contains(refusal.Error(), quote.Refusal):
			t.Errorf("the quote says %q, and the payment gives %v", quote.Refusal, refusal)
		}
	}
}

func TestLargeDepositsThatCannotMoveKeepOutNoSmallOne(t *testing.T) {
	for _, ahead := range [][]protocol.Amount{nil, {26_000 * protocol.Unit, 30_000 * protocol.Unit}} {
		w := audittest.New(t, enginetest.Sender)
		w.StallLargeDeposits(enginetest.Sender, ahead...)
		if quote := must.Get(inMemory(w).Quote(t.Context(), protocol.Deposits, 5*protocol.Unit)); !quote.Fits {
			t.Errorf("behind %v the quote is %+v", ahead, quote)
		}
	}
}

func TestNineLargeDepositsThatFitKeepOutNoSmallOne(t *testing.T) {
	w := audittest.New(t, enginetest.Sender)
	w.StallTheTenthLargeDeposit(enginetest.Sender)
	if quote := must.Get(inMemory(w).Quote(t.Context(), protocol.Deposits, 5*protocol.Unit)); !quote.Fits {
		t.Errorf("5 dollars do not fit: %+v", quote)
	}
}

func TestAVoidDepositDoesNotMakeTheOneAheadOfItFit(t *testing.T) {
	w := audittest.New(t, enginetest.Sender)
	w.StallBeforeAVoidDeposit(enginetest.Sender)
	if quote := must.Get(inMemory(w).Quote(t.Context(), protocol.Deposits, 5*protocol.Unit)); !quote.Fits {
		t.Errorf("5 dollars do not fit: %+v", quote)
	}
}

type withoutLogs struct{ ethrpc.Client }

func (withoutLogs) Logs(context.Context, ethereum.FilterQuery) ([]types.Log, error) {
	return nil, errors.New("this node serves no logs")
}

func TestAWaitThatRestsOnUnreadDepositsIsNotTold(t *testing.T) {
	w := audittest.New(t, enginetest.Sender)
	w.StallTheTenthLargeDeposit(enginetest.Sender)
	c := clientOf(w, ethrpc.NewQuorum(withoutLogs{w.Ashgrove}), ethrpc.NewQuorum(w.Brindle))
	if quote, err := c.Quote(t.Context(), protocol.Deposits, 5*protocol.Unit); !errors.Is(err, reading.ErrCannotTell) {
		t.Errorf("the quote is %+v: %v", quote, err)
	}
	for dollars, isOpen := range map[protocol.Amount]bool{5: true, 250_000: false} {
		err := c.CheckQueue(t.Context(), []Order{Deposit(enginetest.Creditor, dollars*protocol.Unit, "r")})
		if !errors.Is(err, reading.ErrRefused) || errors.Is(err, reading.ErrCannotTell) != isOpen {
			t.Errorf("%d dollars give %v", uint64(dollars), err)
		}
	}
}
