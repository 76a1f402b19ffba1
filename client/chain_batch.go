package client

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// maxLinked is the most orders in a linked batch. A batch's own gas is then about a tenth of the whole.
	maxLinked = 1_000
	// gasPerInstant is the most that an instant payment takes: that of an issuer's token, to an account that holds none.
	gasPerInstant = 45_000
)

// LinkedBatch is orders that one transaction of a Chain pays. Consecutive numbers in a series for each lane cost the least gas.
type LinkedBatch struct {
	Link Link
	// Instant pays the recipients on Brindle, from the sender's own tokens. Its orders are written as burns, whose references they share.
	Instant bool
	// Orders have the direction that leaves the chain's ledger, and the default lifetime.
	Orders []Order
	Tags   []Tag // one for each order
	// After is a final block from before the batch was first added, such as Checked.Final.
	After uint64
}

// FitLinked returns how many of the first orders one linked batch can hold, if their numbers are consecutive in each lane.
func FitLinked(orders []Order, instant bool) int {
	gas := uint64(protocol.Lanes * gasPerRun)
	for i, order := range orders {
		if gas += gasPerPayment; instant {
			gas += gasPerInstant
		}
		if order.Reference != "" {
			gas += gasPerText + gasPerRunOfTexts
		}
		if i == maxLinked || gas > maxBatchGas/2 { // The rest is slack for a ledger whose prices are higher.
			return i
		}
	}
	return len(orders)
}

// packedBatch is a LinkedBatch in half the memory. A busy sender has half a million orders that wait to become final.
type packedBatch struct {
	link      Link
	hash      LinkHash
	direction protocol.Direction
	isInstant bool
	after     uint64
	value     protocol.Amount
	items     []packedOrder
	names     []string // the texts and the series
	tags      []Tag
	settled   func(unpaid []int)
}

type packedOrder struct {
	amount protocol.Amount
	number uint64
	to     common.Address
	name   uint16
	isText bool
}

func (ch *Chain) pack(batch LinkedBatch, settled func([]int)) (*packedBatch, error) {
	b := &packedBatch{
		link: batch.Link, hash: batch.Link.Hash(), direction: ch.ledger.side.Outbound(), isInstant: batch.Instant, after: batch.After,
		value: totalOf(batch.Orders), items: make([]packedOrder, len(batch.Orders)), tags: slices.Clone(batch.Tags), settled: settled,
	}
	switch {
	case batch.Link.ID == common.Hash{} || len(batch.Tags) != len(batch.Orders):
		return nil, refuse("a linked batch needs an ID, and a tag for each order")
	case FitLinked(batch.Orders, batch.Instant) < len(batch.Orders):
		return nil, refuse("the batch has more orders than FitLinked allows")
	case batch.Instant && ch.ledger.side != protocol.Brindle:
		return nil, refuse("%s has no instant payments", ch.ledger.name)
	}
	seen := make(map[common.Hash]bool, len(batch.Orders))
	for i, order := range batch.Orders {
		ref := order.Ref()
		if err := ReferenceOf(order).validate(); err != nil {
			return nil, blame(batch.Orders, i, err)
		} else if order.Direction != b.direction || order.Lifetime != 0 || seen[ref] {
			return nil, blame(batch.Orders, i, refuse("it needs the direction %s, the default lifetime and a reference of its own", b.direction))
		}
		name := order.Reference + order.Numbered.Series
		if seen[ref] = true; !slices.Contains(b.names, name) {
			b.names = append(b.names, name)
		}
		b.items[i] = packedOrder{order.Amount, order.Numbered.Number, order.To, uint16(slices.Index(b.names, name)), order.Reference != ""}
	}
	return b, nil
}

func (b *packedBatch) orders() []Order {
	orders := make([]Order, len(b.items))
	for i, item := range b.items {
		if orders[i] = (Order{Direction: b.direction, To: item.to, Amount: item.amount}); item.isText {
			orders[i].Reference = b.names[item.name]
		} else {
			orders[i].Numbered = Number(b.names[item.name], item.number).Numbered
		}
	}
	return orders
}

// missingFrom returns the indexes of the orders that are not among some payments.
func (b *packedBatch) missingFrom(paid []TaggedPayment) (missing []int) {
	isPaid := make(map[common.Hash]bool, len(paid))
	for _, payment := range paid {
		isPaid[payment.Ref] = true
	}
	for i, order := range b.orders() {
		if !isPaid[order.Ref()] {
			missing = append(missing, i)
		}
	}
	return missing
}

func valueOf(batches []*packedBatch) (value protocol.Amount) {
	for _, b := range batches {
		value += b.value
	}
	return value
}

// stepFor returns the call of a batch, or an approval. Pending batches ahead of it will spend some amount first.
func (ch *Chain) stepFor(ctx context.Context, at *view, b *packedBatch, ahead protocol.Amount) (step, error) {
	state, err := at.state(ctx)
	if err != nil {
		return step{}, err
	}
	if spender := at.spender(state); spender != (common.Address{}) {
		held, err := at.fundsOf(ctx, ch.key.Address())
		if err != nil {
			return step{}, err
		}
		if held.allowed[spender] < ahead+b.value {
			return at.approval(ctx, ch.key.Address(), spender, held, math.MaxBig256)
		}
	}
	orders := b.orders()
	next, err := ch.estimated(ctx, at, b, orders, b.tags)
	if !ethrpc.IsRevert(err) {
		return next, err
	}
	verdicts, err := ch.judge(ctx, at, orders, CheckOptions{Instant: b.isInstant, Reserve: ahead})
	if err != nil {
		return step{}, err
	}
	var payable []Order
	var tags []Tag
	for i, verdict := range verdicts {
		if verdict.Err == nil {
			payable, tags = append(payable, orders[i]), append(tags, b.tags[i])
		}
	}
	if next, err = ch.estimated(ctx, at, b, payable, tags); ethrpc.IsRevert(err) {
		err = at.rejection(err)
	}
	return next, err
}

// estimated returns the call that runs a batch's link with some of its orders. That call reverts until the batch before it has
// run, so the estimate is of one that follows the ledger's last link instead.
func (ch *Chain) estimated(ctx context.Context, at *view, b *packedBatch, orders []Order, tags []Tag) (step, error) {
	from := ch.key.Address()
	last, err := at.lastLink(ctx, from)
	if err != nil {
		return step{}, err
	}
	state, _ := at.state(ctx) // lastLink has read it.
	texts, err := at.lookUpTexts(ctx, from, orders)
	if err != nil {
		return step{}, err
	}
	limits := state.Limits()
	if b.isInstant { // A group may mix lanes.
		limits = protocol.LaneLimits{protocol.MaxAmount, protocol.MaxAmount, protocol.MaxAmount}
	}
	batch := bindings.Batch{Groups: groupsOf(limits, orders), Link: bindings.Link{Id: b.link.ID}}
	// SECURITY: naming the batches of version 1 vouches that they have paid none of the texts.
	if !slices.ContainsFunc(texts, claim.isUsed) {
		batch.Batches = oldBatchesOf(texts)
	}
	batch.Link.Tags = tagsInOrder(batch.Groups, orders, tags)
	after := func(previous LinkHash) Call {
		switch batch.Link.Previous = previous; {
		case len(orders) == 0:
			return Link{previous, b.link.ID}.bare(state, from)
		case b.isInstant:
			return Call{To: state.Contracts.Endpoint, Data: minter.PackPayMany(batch)}
		}
		return Call{To: state.Contracts.Endpoint, Value: state.feesOf(orders), Data: ch.client.packBatch(orders[0], batch)}
	}
	trial := after(last.Hash)
	gas, err := at.unpinned.EstimateGas(ctx, ethereum.CallMsg{From: from, To: &trial.To, Value: trial.Value, Data: trial.Data}, at.head.Hash)
	return step{Call: after(b.link.Previous), gas: gas + gas/16 + spareGas}, err
}

// tagsInOrder packs the tags of some orders in the order that their groups have them.
func tagsInOrder(groups []bindings.Group, orders []Order, tags []Tag) (packed []byte) {
	byRef := make(map[common.Hash][]byte, len(orders))
	for i, order := range orders {
		byRef[order.Ref()] = tags[i][:]
	}
	for _, group := range groups {
		for i := range len(group.Payments) / protocol.PaymentSize {
			packed = append(packed, byRef[refInGroup(group.FirstRef, group.Texts, i)]...)
		}
	}
	return packed
}
