package sending

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// readDeadEnds asks both ledgers, since an address that is copied from the wrong one is nobody's on the other.
func readDeadEnds(ctx context.Context, both reading.Views, orders []Order) (map[common.Address]bool, error) {
	var recipients []common.Address
	for _, order := range orders {
		recipients = append(recipients, order.accounts()...)
	}
	slices.SortFunc(recipients, common.Address.Cmp)
	recipients, ledgers := slices.Compact(recipients), slices.Compact(both[:]) // An instant payment has Brindle twice.
	found, tasks := make([][]common.Address, len(ledgers)), make([]ethrpc.Task, len(ledgers))
	for i, v := range ledgers {
		tasks[i] = func(ctx context.Context) (err error) {
			found[i], err = bridge.FindDeadEnds(ctx, v.RPC, v.Head.Hash, recipients)
			return v.Named(err)
		}
	}
	err := both.Together(ctx, tasks...)
	deadEnds := map[common.Address]bool{}
	for _, to := range slices.Concat(found...) {
		deadEnds[to] = true
	}
	return deadEnds, err
}

// aboutRefusal asks whether a ledger's token refuses to pay an account. Not every dollar answers.
func aboutRefusal(v *reading.View, to common.Address) bridge.Question {
	if v.Side == protocol.Brindle {
		return bridge.Word(v.Custodian, bridge.Mint.PackRefused(to))
	}
	return bridge.Word(v.Token, reading.Token.PackIsBlacklisted(to))
}

// readCollectors says which of some orders' collectors the source refuses. One of those would make a whole call of packed burns revert.
func readCollectors(ctx context.Context, source *reading.View, orders []Order) (map[common.Address]bool, error) {
	var collectors []common.Address
	var questions []bridge.Question
	for _, order := range orders {
		if order.FeeTo != (common.Address{}) && !slices.Contains(collectors, order.FeeTo) {
			collectors, questions = append(collectors, order.FeeTo), append(questions, aboutRefusal(source, order.FeeTo))
		}
	}
	answers, err := bridge.Bundle(ctx, source.RPC, source.Head.Hash, questions...)
	isRefused := map[common.Address]bool{}
	for i := 0; err == nil && i < len(answers); i++ {
		isRefused[collectors[i]] = reading.AmountOf(answers[i]) != 0
	}
	return isRefused, source.Named(err)
}

// checkSpendable refuses an address that nobody can spend from. A quote may leave an address out.
func (c *conditions) checkSpendable(to common.Address) error {
	switch {
	case to == common.Address{}:
	case bridge.IsDeadEnd(c.Deployment, to, &c.Outbox, &c.Inbox, c.lastOfAshgrove) || bridge.IsDeadEndOfAny(c.network, to):
		return refuseDeadEnd(to)
	case c.deadEnds[to]:
		return reading.Refuse("%s is a burn address or a contract of a Trestle bridge, so nobody could spend what it got", to)
	}
	return nil
}

// checkPayee is checkRecipient for an order's recipient. An onward transfer's is not paid on this route's destination.
func (c *conditions) checkPayee(order Order) error {
	if order.Onward != "" {
		return c.checkSpendable(order.To)
	}
	return c.checkRecipient(order.To)
}

func (c *conditions) checkCollector(feeTo common.Address) error {
	if c.refusedCollectors[feeTo] {
		return reading.Refuse("%s refuses to credit %s, who would collect the fee", c.Source.Title, feeTo)
	}
	return c.checkSpendable(feeTo)
}

func (c *conditions) checkRecipient(to common.Address) error {
	switch err := c.checkSpendable(to); {
	case err != nil:
		return err
	case c.isBlocked[to] && c.Source == c.Destination:
		return reading.Refuse("%s refuses to credit %s", c.Source.Title, to)
	case c.isBlocked[to] && c.Route.Direction == protocol.Deposits:
		return reading.Refuse("%s refuses to credit %s, so the deposit would only be refunded", c.Destination.Title, to)
	case c.isBlocked[to]:
		return reading.Refuse("the dollar's issuer blocks %s, so the money would be owed to it and not paid", to)
	}
	return nil
}

func refuseDeadEnd(to common.Address) error {
	return reading.Refuse("%s is the zero address or a contract of the bridge, so nobody could spend what it got", to)
}
