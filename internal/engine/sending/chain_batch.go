package sending

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

const (
	// maxLinked is the most orders in a linked batch. Twice as many would save under 2% of the gas.
	maxLinked = 1_000
	// leastGasCap bounds how small a node that lies can make the batches.
	leastGasCap = 2_000_000
	// repayWithin is how long a filled lot holds up its chain, for lack of funds or in a pause.
	repayWithin = 30 * time.Minute
)

// LinkedOrder is a payment of a LinkedBatch. Consecutive numbers, in a series for each lane, cost the least gas.
type LinkedOrder struct {
	To     common.Address
	Tag    reading.Tag
	Amount protocol.Amount
	Ref    common.Hash // as Reference.Ref gives it
	// Tail, unless it is zero, is logged too. Among millions of payments, four bytes do not tell one from all others.
	Tail reading.Tag

	lotted
}

// LinkedBatch is orders that one transaction of a Chain pays: deposits on Ashgrove, and burns on Brindle.
type LinkedBatch struct {
	Link reading.Link
	// Instant pays the recipients on Brindle instead, from the sender's own tokens. Such payments share the references of burns.
	Instant bool
	// FillFeeBps, unless it is zero, makes the deposits fast. Rows and Onward are as IsRow and Onward in an Order, and the sender gets any refund.
	// Each order's Amount is its Order's Debit.
	FillFeeBps uint16
	Rows       bool
	Onward     string
	Orders     []LinkedOrder
	// Notes are logged if the batch runs without orders.
	Notes []byte
	// After is a final block from before the batch was first added, such as Checked.Final.
	After uint64
	// Delivered, unless it is nil, is asked before the batch is sent after a repair of the bridge, in some block. It returns the references of the orders
	// whose transfers were carried out before a reorg dropped the batch. The batch goes without those, and reports them as unpaid.
	Delivered func(ctx context.Context, repairedAt uint64) (map[common.Hash]bool, error)
}

// fitWithGaps allows for the worst case, in which every other number is left out.
func (b LinkedBatch) fitWithGaps(room tariff.Tariff) int {
	orders := b.Orders[:b.fit(room.Share(1, 2))] // The rest is slack for a ledger whose prices are higher.
	work := tariff.RunOfNumbers.Times(protocol.Lanes)
	for i, order := range orders {
		if work = work.Plus(b.workOf(order)); !order.isText() && i%2 == 0 {
			work = work.Plus(tariff.Group, tariff.Skip)
		}
		if i > 0 && !room.Share(3, 4).Holds(work) {
			return i
		}
	}
	return len(orders)
}

// fit returns how many of the first orders fit some room, if no number is left out.
func (b LinkedBatch) fit(room tariff.Tariff) int {
	work := tariff.RunOfNumbers.Times(protocol.Lanes)
	for i, order := range b.Orders {
		if work = work.Plus(b.workOf(order)); i == maxLinked || i > 0 && !room.Holds(work) {
			return i
		}
	}
	return len(b.Orders)
}

// workOf is the most that an order takes, apart from a group of numbers. Each text may be in another lane than the last.
func (b LinkedBatch) workOf(order LinkedOrder) tariff.Work {
	work := paymentWork(order.isText(), b.Rows)
	if order.isText() {
		work = work.Plus(tariff.RunOfTexts)
	}
	if b.Instant {
		work = work.Plus(tariff.Instant)
	}
	return work
}

// fitting returns the batch's first orders, as many as surely fit some room. That is all, if fitWithGaps allowed them at the same prices.
func (b LinkedBatch) fitting(limits protocol.LaneLimits, room tariff.Tariff) []LinkedOrder {
	room = room.Share(7, 8)
	for orders := b.Orders[:b.fit(room)]; ; orders = orders[:len(orders)/2] {
		groups, _ := taggedGroupsOf(limits, orders)
		work := workOfGaps(groups)
		for _, order := range orders {
			work = work.Plus(b.workOf(order))
		}
		if room.Holds(work) || len(orders) <= 1 {
			return orders
		}
	}
}

// workOfGaps returns the most that it takes to begin a linked batch's groups of numbers. No other transaction uses their series.
func workOfGaps(groups []bindings.Group) (work tariff.Work) {
	var next common.Hash
	for _, group := range groups {
		series, _, isNumbered := protocol.SplitRef(group.FirstRef)
		switch previous, _, wasNumbered := protocol.SplitRef(next); {
		case !isNumbered:
		case group.FirstRef == next:
			work = work.Plus(tariff.Group)
		case wasNumbered && series == previous:
			work = work.Plus(tariff.Group, tariff.Skip)
		default:
			work = work.Plus(tariff.RunOfNumbers)
		}
		next = protocol.RefPlus(group.FirstRef, uint64(len(group.Payments)/protocol.PaymentSize))
	}
	return work
}

func (o LinkedOrder) isText() bool { return reading.OwnRef{Hash: o.Ref}.IsText() }

// openBatch is a batch that has been added, and is not settled.
type openBatch struct {
	LinkedBatch
	hash    reading.LinkHash
	value   protocol.Amount
	settled func(unpaid []int)
	// checked is the block at which Check had last looked when the batch was added, at that time.
	checked uint64
	at      time.Time
}

var errBehindCheck = errors.New("the batch was checked at a newer block")

// isAheadOf reports whether a block may lack what the batch was planned on, such as a refill. A reorg can take the newer block away, so this ends.
func (b *openBatch) isAheadOf(head ethrpc.Header) bool {
	const patience = 2 * time.Second
	return head.Number < b.checked && time.Since(b.at) < patience
}

// missingFrom returns the indexes of the orders that are not among some payments.
func (b *openBatch) missingFrom(paid []reading.TaggedPayment) (missing []int) {
	isPaid := make(map[common.Hash]bool, len(paid))
	for _, payment := range paid {
		isPaid[payment.Ref] = true
	}
	for i, order := range b.Orders {
		if !isPaid[order.Ref] {
			missing = append(missing, i)
		}
	}
	return missing
}

func valueOf(batches []*openBatch) (value protocol.Amount) {
	for _, b := range batches {
		value += b.value
	}
	return value
}

// termsOf returns an order that has only what those of a batch share.
func (ch *Chain) termsOf(b LinkedBatch) Order {
	return Order{Direction: ch.ledger.Side.Outbound(), Fast: b.FillFeeBps != 0, FillFeeBps: b.FillFeeBps, IsRow: b.Rows, Onward: b.Onward}
}

// unpack returns a batch's orders without their references, and a claim on each text, by the index of its order.
func (ch *Chain) unpack(b LinkedBatch) (orders []Order, texts map[int]reading.Claim) {
	orders, texts = slices.Repeat([]Order{ch.termsOf(b).asSent()}, len(b.Orders)), map[int]reading.Claim{}
	for i, order := range b.Orders {
		if orders[i].To, orders[i].Amount = order.To, order.Amount; order.isText() {
			texts[i] = reading.Claim{OwnRef: reading.OwnRef{Owner: ch.key.Address(), Hash: order.Ref}}
		}
	}
	return orders, texts
}

// stepFor returns the call of a batch, or an approval. Pending batches ahead of it will spend some amount first.
func (ch *Chain) stepFor(ctx context.Context, at *reading.View, b *openBatch, ahead protocol.Amount) (step, error) {
	state, err := at.State(ctx)
	if err != nil {
		return step{}, err
	}
	if len(b.Orders) > 0 {
		next, err := ch.payingStep(ctx, at, state, b, ahead)
		if !errors.Is(err, reading.ErrRefused) || !ch.givesWay(b, func() bool { return ch.owesFiller(ctx, at, b, b.inLots(ch, state)) }) {
			return next, err
		}
	}
	return ch.estimated(ctx, at, LinkedBatch{Link: b.Link, Notes: b.Notes})
}

// payingStep is stepFor for a batch that keeps the orders which the ledger would take.
func (ch *Chain) payingStep(ctx context.Context, at *reading.View, state reading.LedgerState, b *openBatch, ahead protocol.Amount) (step, error) {
	spender := at.Spender(state)
	if b.Instant && at.Token != at.Custodian { // The mint of version 1's token can burn without an allowance, but not transfer.
		spender = at.Custodian
	}
	if spender != (common.Address{}) {
		held, err := at.FundsOf(ctx, ch.key.Address())
		if err != nil {
			return step{}, err
		}
		if held.Allowed[spender] < ahead+b.value {
			return approvalStep(ctx, at, ch.key.Address(), spender, held, math.MaxBig256)
		}
	}
	due := b.LinkedBatch
	due.Orders = b.inLots(ch, state)
	// SECURITY: a repair keeps what a dropped transfer delivered, and frees its number. The same order would be delivered again.
	if b.Delivered != nil && !b.Instant && state.RepairedAt > b.After {
		isDelivered, err := b.Delivered(ctx, state.RepairedAt)
		if err != nil {
			return step{}, err
		}
		due.Orders = slices.DeleteFunc(slices.Clone(due.Orders), func(o LinkedOrder) bool { return isDelivered[o.Ref] })
	}
	next, err := ch.estimated(ctx, at, due)
	if !ethrpc.IsRevert(err) {
		return next, err
	}
	if b.isAheadOf(at.Head) {
		return step{}, errBehindCheck
	}
	orders, texts := ch.unpack(due)
	verdicts, err := ch.judge(ctx, at, orders, texts, CheckOptions{Instant: b.Instant, Reserve: ahead})
	if err != nil {
		return step{}, err
	}
	payable := due
	payable.Orders, payable.Notes = nil, nil
	var short []LinkedOrder
	for i, verdict := range verdicts {
		if verdict.Err == nil {
			payable.Orders = append(payable.Orders, due.Orders[i])
		} else if verdict.Obstacle == FundsShort {
			short = append(short, due.Orders[i])
		}
	}
	if ch.owesFiller(ctx, at, b, short) {
		return step{}, reading.Refuse("%s lacks the funds for fast deposits that a filler has already paid, and that a reorg has dropped", ch.key.Address())
	}
	if next, err = ch.estimated(ctx, at, payable); ethrpc.IsRevert(err) {
		err = rejection(at, err)
	}
	return next, err
}

func (b *openBatch) inLots(ch *Chain, state reading.LedgerState) []LinkedOrder {
	return inLots(state.Limits(), ch.key.Address(), b.offer(), b.Orders)
}

// owesFiller reports whether a batch should wait for some of its orders, since only they can repay a filler. Nobody is paid twice if it does not.
func (ch *Chain) owesFiller(ctx context.Context, at *reading.View, b *openBatch, orders []LinkedOrder) bool {
	if b.FillFeeBps == 0 || len(orders) == 0 {
		return false
	}
	planned, err := at.Header(ctx, b.After)
	if err != nil || at.Head.Time > planned.Time+uint64(repayWithin.Seconds()) {
		return false
	}
	destination, err := ch.client.Destination(protocol.Deposits).LookAnyway(ctx)
	if err != nil {
		return false
	}
	open, _ := readOpenFills(ctx, destination, lotsAmong(orders))
	return slices.ContainsFunc(orders, open.has)
}

// estimated returns the call of all or part of a batch. That reverts until the batch before it has run, so the estimate is of a call that follows
// the ledger's last link instead.
func (ch *Chain) estimated(ctx context.Context, at *reading.View, b LinkedBatch) (step, error) {
	from := ch.key.Address()
	last, err := at.LastLink(ctx, from)
	if err != nil {
		return step{}, err
	}
	state, _ := at.State(ctx) // LastLink has read it.
	limits := state.Limits()
	if b.Instant { // A group may mix lanes.
		limits = protocol.LaneLimits{protocol.MaxAmount, protocol.MaxAmount, protocol.MaxAmount}
	}
	room := ch.room(at)
	// SECURITY: a part of a lot is another lot, whose mint would go to recipients whom a filler may have paid.
	b.Orders = wholeLots(b.fitting(limits, room))
	orders, texts := ch.unpack(b)
	found, err := at.LookUpTexts(ctx, texts)
	if err != nil {
		return step{}, err
	}
	batch := bindings.Batch{Link: bindings.Link{Id: b.Link.ID}}
	batch.Groups, batch.Link.Tags = taggedGroupsOf(limits, b.Orders)
	// SECURITY: naming the batches of version 1 vouches that they have paid none of the texts.
	if !slices.ContainsFunc(found, reading.Claim.IsUsed) {
		batch.Batches = reading.OldBatchesOf(found)
	}
	batch.Batches = marked(state, batch.Batches)
	after := func(previous reading.LinkHash) Call {
		switch batch.Link.Previous = previous; {
		case len(orders) == 0:
			return bareLink(reading.Link{Previous: previous, ID: b.Link.ID}, state, from, b.Notes)
		case b.Instant:
			return Call{To: state.Contracts.Endpoint, Data: bridge.Minter.PackPayMany(batch)}
		}
		return Call{To: state.Contracts.Endpoint, Value: feesOf(state, orders), Data: ch.client.packBatch(orders[0], batch)}
	}
	trial := after(last.Hash)
	gas, err := at.Unpinned.EstimateGas(ctx, ethereum.CallMsg{From: from, To: &trial.To, Value: trial.Value, Data: trial.Data}, at.Head.Hash)
	return step{Call: after(b.Link.Previous), gas: gas + gas/16 + room.Of(tariff.Spare)}, err
}

// packTags returns what a link logs for some orders: their tags, and then their tails if any has one.
func packTags(orders []LinkedOrder) (tags []byte) {
	var tails []byte
	for _, order := range orders {
		tags, tails = append(tags, order.Tag[:]...), append(tails, order.Tail[:]...)
	}
	if slices.ContainsFunc(tails, func(b byte) bool { return b != 0 }) {
		return slices.Concat(tags, tails, []byte{reading.TailsMark})
	}
	return tags
}
