package client

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// readDeadEnds asks both ledgers, since an address that is copied from the wrong one is nobody's on the other.
func (both views) readDeadEnds(ctx context.Context, orders []Order) (map[common.Address]bool, error) {
	var recipients []common.Address
	for _, order := range orders {
		if order.To != (common.Address{}) {
			recipients = append(recipients, order.To)
		}
	}
	slices.SortFunc(recipients, common.Address.Cmp)
	recipients, ledgers := slices.Compact(recipients), slices.Compact(both[:]) // An instant payment has Brindle twice.
	found, tasks := make([][]common.Address, len(ledgers)), make([]ethrpc.Task, len(ledgers))
	for i, v := range ledgers {
		tasks[i] = func(ctx context.Context) (err error) {
			found[i], err = bridge.FindDeadEnds(ctx, v.RPC, v.head.Hash, recipients)
			return v.named(err)
		}
	}
	err := both.together(ctx, tasks...)
	deadEnds := map[common.Address]bool{}
	for _, to := range slices.Concat(found...) {
		deadEnds[to] = true
	}
	return deadEnds, err
}

func (c *conditions) checkRecipient(to common.Address) error {
	switch {
	case to == common.Address{}: // A quote may leave it out.
	case bridge.IsDeadEnd(c.deployment, to, &c.outbox, &c.inbox, c.lastOfAshgrove):
		return refuseDeadEnd(to)
	case c.deadEnds[to]:
		return refuse("%s is a burn address or a contract of a Trestle bridge, so nobody could spend what it got", to)
	case c.isBlocked[to] && c.source == c.destination:
		return refuse("%s refuses to credit %s", c.source.name, to)
	case c.isBlocked[to] && c.route.Direction == protocol.Deposits:
		return refuse("%s refuses to credit %s, so the deposit would only be refunded", c.destination.name, to)
	case c.isBlocked[to]:
		return refuse("the dollar's issuer blocks %s, so the money would be owed to it and not paid", to)
	}
	return nil
}

func refuseDeadEnd(to common.Address) error {
	return refuse("%s is the zero address or a contract of the bridge, so nobody could spend what it got", to)
}
