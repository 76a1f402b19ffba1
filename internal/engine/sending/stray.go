package sending

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// A stray fill awaits a deposit that the source lacks. A caller who does not know the lot can find it only in the calldata of the fill,
// by way of the destination's logs. That search is bounded, so it finds recent fills, and those that were made by a plain call.

const (
	// mostRounds of a RangeReader cover 2,500,000 blocks if the nodes allow. One covers 2,000, and two 34,000.
	mostRounds = 4
	// A search begins no further round once it has mostLogs, and reads the newest mostFills transactions.
	mostLogs, mostFills = 2_000, 64
)

var tokenTransferTopic = reading.Token.GetABI().Events["Transfer"].ID

// strayPayment is one that a filler has made.
type strayPayment struct {
	protocol.Payment
	lot       bridge.LotFill
	place     int
	id, tx    common.Hash
	fillBlock uint64
}

// ref returns its reference, or zero for a text that is not its lot's first. Nothing on the destination has that.
func (p strayPayment) ref() common.Hash {
	if _, _, isNumbered := protocol.SplitRef(p.lot.Ref); isNumbered || p.place == 0 {
		return protocol.RefPlus(p.lot.Ref, uint64(p.place))
	}
	return common.Hash{}
}

func (p strayPayment) mayHave(ref common.Hash) bool {
	return p.ref() == ref || p.ref() == common.Hash{} && reading.OwnRef{Hash: ref}.IsText()
}

// recentLogs returns logs newest first, and whether they are all since the deployment.
func recentLogs(ctx context.Context, v *reading.View, query ethereum.FilterQuery, rounds int) (logs []types.Log, areAll bool, _ error) {
	reader, end := reading.NewRangeReader(v.RPC, query), v.Head.Number+1
	for ; rounds > 0 && end > v.DeployedAt && len(logs) < mostLogs; rounds-- {
		more, blocks, err := reader.Read(ctx, v.DeployedAt, end-1)
		if err != nil {
			return logs, false, v.Named(err)
		}
		logs, end = append(logs, more...), end-blocks
	}
	return logs, end <= v.DeployedAt, nil
}

// strayIn returns the stray payments of the wanted lots that the transactions of some logs have filled, and whether it could read them all.
func strayIn(ctx context.Context, both reading.Views, logs []types.Log, isWanted func(bridge.LotFill) bool) (stray []strayPayment, areAll bool, _ error) {
	home, v := both[protocol.Ashgrove], both[protocol.Brindle]
	logs = slices.CompactFunc(logs, func(a, b types.Log) bool { return a.TxHash == b.TxHash })
	areAll, logs = len(logs) <= mostFills, logs[:min(len(logs), mostFills)]
	calls, err := ethrpc.Each(ctx, v.RPC, len(logs), func(ctx context.Context, i int) ([]bridge.LotFill, error) {
		tx, err := v.Nodes.Transaction(ctx, logs[i].TxHash)
		if errors.Is(err, ethrpc.ErrNotFound) { // Nodes forget old ones.
			return nil, nil
		} else if err != nil {
			return nil, v.Named(err)
		}
		return bridge.UnpackFill(tx.Data()), nil
	})
	if err != nil {
		return nil, false, err
	}
	var fills []strayPayment
	var ids []common.Hash
	var firsts []reading.Claim
	for i, lots := range calls {
		areAll = areAll && len(lots) > 0
		for _, lot := range slices.DeleteFunc(lots, func(lot bridge.LotFill) bool { return !isWanted(lot) }) {
			fills, ids = append(fills, strayPayment{lot: lot, tx: logs[i].TxHash, fillBlock: logs[i].BlockNumber}), append(ids, lot.ID())
			firsts = append(firsts, reading.Claim{OwnRef: reading.OwnRef{Owner: lot.Sender, Hash: lot.Ref}})
		}
	}
	if len(fills) == 0 {
		return nil, areAll, nil
	}
	open, err := readOpenFills(ctx, v, ids)
	if err == nil {
		err = home.ReadStates(ctx, home.Head.Hash, firsts)
	}
	for i := 0; i < len(fills) && err == nil; i++ {
		for place, payment := range fills[i].lot.Payments {
			if one := fills[i]; firsts[i].State != reading.Paid && open[ids[i]].Unpaid.Bit(place) == 1 {
				one.Payment, one.place, one.id = payment, place, ids[i]
				stray = append(stray, one)
			}
		}
	}
	return stray, areAll, err
}

// checkNoStrayFill refuses fast deposits and rows that a filler may have paid in another lot. A row counts whoever had sent it.
func checkNoStrayFill(ctx context.Context, found *conditions, d docket) error {
	if !d.orders[0].Fast && !d.orders[0].IsRow {
		return nil
	}
	lotOf := map[common.Hash]common.Hash{} // by reference
	query := reading.Filter([]common.Address{found.Destination.Token}, tokenTransferTopic, common.Hash{}, common.Hash{})
	for _, order := range inLots(found.Outbox.Limits(), d.from, d.orders[0].offer(), linkedOf(d.orders)) {
		if lotOf[order.Ref] = order.lot; !slices.Contains(query.Topics[2], reading.AddressTopic(order.To)) {
			query.Topics[2] = append(query.Topics[2], reading.AddressTopic(order.To))
		}
	}
	rounds := 1
	if d.orders[0].IsRow { // A payroll may be run again hours later.
		rounds = 2
	}
	logs, _, err := recentLogs(ctx, found.Destination, query, rounds)
	if err != nil {
		return fmt.Errorf("look for fills of deposits that a reorg has dropped: %w", err)
	}
	logs = slices.DeleteFunc(logs, func(log types.Log) bool {
		received := reading.AmountOf(log.Data)
		return log.Topics[1] == common.Hash{} || !slices.ContainsFunc(d.orders, func(o Order) bool {
			return log.Topics[2] == reading.AddressTopic(o.To) && received <= o.Amount && received >= o.Amount-protocol.Offer{FeeBps: MaxFillFeeBps}.Fee(o.Amount)
		})
	})
	stray, _, err := strayIn(ctx, found.views, logs, func(lot bridge.LotFill) bool { return lot.Sender == d.from || d.orders[0].IsRow })
	isFilled := map[common.Hash]bool{}
	for i := range stray {
		isFilled[stray[i].id] = true
	}
	for i, order := range d.orders {
		if isFilled[lotOf[order.Ref()]] { // It repays its own filler.
			continue
		}
		for _, p := range stray {
			isLike := p.Amount == order.Amount || order.IsRow && p.Amount-p.lot.Offer.Fee(p.Amount) == order.least()
			if isLike && p.Recipient == order.To && p.mayHave(order.Ref()) {
				return found.dated(blame(d.orders, i, fmt.Errorf("a filler has paid %s this amount in transaction %s, for a fast deposit of %s that is not on %s, as after a reorg; "+
					"to repay that filler and pay nobody twice, have that account send its %d payments again as they were", p.Recipient, p.tx, p.lot.Sender, found.Source.Title, len(p.lot.Payments))))
			}
		}
	}
	return err
}

// addStrayFills says of a sender's deposits that the source has not paid whether a filler has, or that the destination does not show it.
func (c *Client) addStrayFills(ctx context.Context, from common.Address, uses []reading.Use, rounds int) {
	isUnpaid := func(use reading.Use) bool { return use.State == reading.Unused || use.State == reading.Cancelled }
	if c.Deployment.Brindle.Fills == (common.Address{}) || !slices.ContainsFunc(uses, isUnpaid) {
		return
	}
	stray, areAll := c.strayOf(ctx, from, rounds)
	for i := range uses {
		use := &uses[i]
		if !isUnpaid(*use) {
			continue
		}
		use.MayBeFilled = !areAll || slices.ContainsFunc(stray, func(p strayPayment) bool { return p.mayHave(use.Ref()) })
		if at := slices.IndexFunc(stray, func(p strayPayment) bool { return p.ref() == use.Ref() }); at >= 0 {
			p := &stray[at]
			use.State, use.MayBeFilled, use.Final = reading.Filled, false, false
			use.Payment = &reading.Payment{To: p.Recipient, Amount: p.Amount, Tx: p.tx, Block: p.fillBlock, Fast: true, FillFeeBps: p.lot.Offer.FeeBps}
		}
	}
}

// strayOf returns a sender's stray payments, and whether those are all. They are not if the nodes fail.
func (c *Client) strayOf(ctx context.Context, from common.Address, rounds int) (stray []strayPayment, areAll bool) {
	both, err := c.Look(ctx)
	if err != nil {
		return nil, false
	}
	v := both[protocol.Brindle]
	logs, hasAllLogs, _ := recentLogs(ctx, v, reading.Filter(v.Ends(), bridge.FilledTopic), rounds)
	hasAllLogs, logs = hasAllLogs && len(logs) <= mostLogs, logs[:min(len(logs), mostLogs)]
	lots := make([]common.Hash, len(logs))
	for i := range logs {
		lots[i] = logs[i].Topics[1]
	}
	open, err := readOpenFills(ctx, v, lots)
	if err != nil {
		return nil, false
	}
	logs = slices.DeleteFunc(logs, func(log types.Log) bool { return open[log.Topics[1]].Unpaid.Sign() == 0 })
	stray, areAll, err = strayIn(ctx, both, logs, func(lot bridge.LotFill) bool { return lot.Sender == from })
	return stray, err == nil && areAll && hasAllLogs && both.Behind() == nil
}
