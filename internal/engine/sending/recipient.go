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
		if order.To != (common.Address{}) {
			recipients = append(recipients, order.To)
		}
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

func (c *conditions) checkRecipient(to common.Address) error {
	switch {
	case to == common.Address{}: // A quote may leave it out.
	case bridge.IsDeadEnd(c.Deployment, to, &c.Outbox, &c.Inbox, c.lastOfAshgrove):
		return refuseDeadEnd(to)
	case c.deadEnds[to]:
		return reading.Refuse("%s is a burn address or a contract of a Trestle bridge, so nobody could spend what it got", to)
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
