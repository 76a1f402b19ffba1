package client

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// refsPerCall keeps one read of marks to about 3 million gas.
const refsPerCall = 1_000

// paymentLookup finds out whether a sender's references have been paid, by any way of sending. Every way of sending
// asks it first, and then names the history that it checked, so that the contract refuses the call if that is out of date.
type paymentLookup struct {
	source bridge.Bridge
	from   common.Address
	orders []Order // of one direction, with distinct references
	// spellings are the orders' references and their twins. A payment under any of them keeps its order from being paid.
	spellings []spelling
	// willWait means that the caller goes on to follow the payment, and so needs no proof yet that it stands.
	willWait bool
	wasAlone bool // The last look was one node's.

	references common.Address              // the ledger's References contract
	history    bindings.IReferencesHistory // a history in which none of the references is paid
	payments   map[common.Hash]payment     // the oldest one found for each reference
	whole      *payment                    // from a transaction that paid exactly as all the orders say, if there is one
}

// payment is an entry, and the version of the bridge that queued it.
type payment struct {
	bridge.Queued
	endpoint common.Address
}

// spelling is a text under which an order may have been paid.
type spelling struct {
	order *Order
	text  string
	ref   common.Hash
}

func (c *Client) lookUp(from common.Address, orders ...Order) *paymentLookup {
	return newLookup(c.source(orders[0].Direction).Bridge, from, orders)
}

func newLookup(source bridge.Bridge, from common.Address, orders []Order) *paymentLookup {
	p := &paymentLookup{source: source, from: from, orders: orders}
	for i, order := range orders {
		for _, text := range append([]string{order.Reference}, transfer.ReferenceTwins(order.Reference)...) {
			p.spellings = append(p.spellings, spelling{&orders[i], text, Order{Reference: text}.Ref()})
		}
	}
	return p
}

// paidAt is anyPaid for the result of a look.
func (p *paymentLookup) paidAt(ctx context.Context, at *view) (bool, error) {
	if p.wasAlone { // SECURITY: it may have named a contract of its own.
		p.references, p.history = common.Address{}, bindings.IReferencesHistory{}
	}
	p.source, p.wasAlone = at.Bridge, at.isAlone
	return p.anyPaid(ctx, at.head)
}

// anyPaid reports whether any of the references has been paid as of head. If so, result says how.
func (p *paymentLookup) anyPaid(ctx context.Context, head ethrpc.Header) (bool, error) {
	history, usedAt, err := p.readState(ctx, head)
	if err != nil {
		return false, err
	}
	p.payments, p.whole = map[common.Hash]payment{}, nil
	if err = p.findAuthorized(ctx, head, usedAt); err == nil && p.whole == nil {
		err = p.findBatched(ctx, history)
	}
	if err != nil {
		return false, fmt.Errorf("look for earlier payments: %w", err)
	}
	if len(p.payments) == 0 {
		p.history = history
	}
	return len(p.payments) > 0, nil
}

// sequence is what a batch must name. It is computed locally, so that it is certain to describe the history that was checked.
func (p *paymentLookup) sequence() common.Hash {
	return hashWords(p.history.Batches[:], common.RightPadBytes(p.history.Authorizations[:], 32))
}

func (p *paymentLookup) readState(ctx context.Context, head ethrpc.Header) (history bindings.IReferencesHistory, usedAt []uint64, err error) {
	node := p.source.RPC
	if p.references == (common.Address{}) {
		if p.references, err = bridge.View(ctx, node, p.source.Bridge, head.Hash, vault.PackReferences(), vault.UnpackReferences); err != nil {
			return history, nil, err
		}
	}
	var refs [][32]byte
	for _, one := range p.spellings {
		refs = append(refs, one.ref)
	}
	groups := slices.Collect(slices.Chunk(refs, refsPerCall))
	err = node.Parallel(ctx, func(ctx context.Context) (err error) {
		history, err = bridge.View(ctx, node, p.references, head.Hash, references.PackHistoryOf(p.from), references.UnpackHistoryOf)
		return err
	}, func(ctx context.Context) error {
		marks, err := ethrpc.Each(ctx, node, len(groups), func(ctx context.Context, i int) ([]uint64, error) {
			return bridge.View(ctx, node, p.references, head.Hash, references.PackUsedAt(p.from, groups[i]), references.UnpackUsedAt)
		})
		usedAt = slices.Concat(marks...)
		return err
	})
	if err == nil && len(usedAt) != len(refs) {
		err = fmt.Errorf("the node answered for %d references, and not for %d", len(usedAt), len(refs))
	}
	return history, usedAt, err
}

// findAuthorized finds the transfers of the references that the contract has marked, in the blocks that the marks name.
func (p *paymentLookup) findAuthorized(ctx context.Context, head ethrpc.Header, usedAt []uint64) error {
	blocks := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(usedAt))), func(block uint64) bool { return block == 0 })
	if len(blocks) == 0 {
		return nil
	}
	endpoints, err := endpointsOf(ctx, p.source.RPC, p.references, head)
	if err != nil {
		return err
	}
	for _, endpoint := range endpoints {
		found, err := ethrpc.Each(ctx, p.source.RPC, len(blocks), func(ctx context.Context, i int) ([]sentLog, error) {
			return p.sentIn(ctx, endpoint, blocks[i])
		})
		if err != nil {
			return err
		}
		for _, log := range slices.Concat(found...) {
			p.note(log.payments)
		}
	}
	for i, one := range p.spellings {
		if _, found := p.payments[one.ref]; usedAt[i] != 0 && !found {
			return fmt.Errorf("the reference %q was paid in block %d: %w", one.text, usedAt[i], errNoLog)
		}
	}
	return nil
}

// endpointsOf lists every version of the bridge that has used a References contract, newest first.
func endpointsOf(ctx context.Context, node ethrpc.Client, record common.Address, head ethrpc.Header) (all []common.Address, _ error) {
	endpoint, err := bridge.View(ctx, node, record, head.Hash, references.PackEndpoint(), references.UnpackEndpoint)
	for err == nil && endpoint != (common.Address{}) && !slices.Contains(all, endpoint) {
		all = append(all, endpoint)
		endpoint, err = bridge.View(ctx, node, endpoint, head.Hash, vault.PackPredecessor(), vault.UnpackPredecessor)
	}
	if err == nil && len(all) == 0 {
		err = fmt.Errorf("the node says that no bridge uses %s", record)
	}
	return all, err
}

// findBatched reads the sender's batches, newest first, until one accounts for all of the orders. It does not read
// again those that an earlier call of anyPaid checked.
func (p *paymentLookup) findBatched(ctx context.Context, history bindings.IReferencesHistory) error {
	for batch, err := range p.batches(ctx, history, p.history.Batches) {
		if err != nil {
			return err
		}
		if p.note(batch); p.whole != nil {
			break
		}
	}
	return nil
}

// note records those of one transaction's transfers that have one of the references.
func (p *paymentLookup) note(sent []payment) {
	byRef := make(map[common.Hash]payment, len(sent))
	for _, one := range sent {
		byRef[one.Ref] = one
	}
	asOrdered := 0
	for _, one := range p.spellings {
		if paid, found := byRef[one.ref]; found {
			p.payments[paid.Ref] = paid
			if one.text == one.order.Reference && paid.Recipient == one.order.To && paid.Amount == one.order.Amount {
				asOrdered++
			}
		}
	}
	if asOrdered == len(p.orders) {
		p.whole = &sent[0]
	}
}

// result explains what anyPaid found. ours are the transactions that this call sent.
func (p *paymentLookup) result(at *view, ours []common.Hash) (Sent, error) {
	if p.whole != nil {
		sent := Sent{Tx: p.whole.Tx, MinBlock: transfer.MinBlockOn(at.side, p.whole.Block), Repeat: !slices.Contains(ours, p.whole.Tx)}
		if p.whole.endpoint != p.source.Bridge {
			sent.OtherBridge = p.whole.endpoint
		}
		return sent, nil
	}
	var paid []string
	for _, one := range p.spellings {
		if earlier, found := p.payments[one.ref]; found {
			name := fmt.Sprintf("%q", one.order.Reference)
			if one.text != one.order.Reference {
				name += fmt.Sprintf(", spelled %+q,", one.text)
			}
			paid = append(paid, fmt.Sprintf("the reference %s has already paid %s to %s, in transaction %s", name, earlier.Amount, earlier.Recipient, earlier.Tx))
		}
	}
	if len(ours) > 0 {
		// SECURITY: what this call sent is public, and is good again if a reorg drops the other payment.
		return Sent{}, fmt.Errorf("%w if a reorg undoes another: %s; send the same order again to learn which stands", ErrUnconfirmed, strings.Join(paid, "; "))
	}
	return Sent{}, at.refuse("%s; leave out what is paid, and give each new payment a new reference", strings.Join(paid, "; "))
}

// settle is result for a call that has sent nothing. A refusal makes its caller give up an order or rename it, so it needs
// payments that are final. Until they are, settle pauses and returns false, and the caller must look again.
func (p *paymentLookup) settle(ctx context.Context, at *view) (_ Sent, settled bool, _ error) {
	sent, refusal := p.result(at, nil)
	if refusal == nil && (at.behind == nil || p.willWait && sent.Traceable() == nil) {
		return sent, true, nil
	}
	if at.isAlone {
		return Sent{}, true, fmt.Errorf("only one node says that the reference has been paid: %w", at.behind)
	}
	_, rule, err := at.state(ctx)
	if err != nil {
		return Sent{}, true, err
	}
	for _, paid := range p.payments {
		switch {
		case rule.FinalAt(paid.Lane, paid.Block) <= at.head.Number:
		case at.behind != nil:
			return Sent{}, true, fmt.Errorf("a reorg may have undone the payment in transaction %s: %w", paid.Tx, at.behind)
		case !sleep(ctx, recheckEvery):
			return Sent{}, true, fmt.Errorf("another payment has the reference, in transaction %s, and is not final yet: %w", paid.Tx, ctx.Err())
		default:
			return Sent{}, false, nil
		}
	}
	return sent, true, refusal
}

// sentLog is one Queued event of the sender's.
type sentLog struct {
	index    uint
	payments []payment
}

// sentIn returns what the sender queued in one block, in order.
func (p *paymentLookup) sentIn(ctx context.Context, endpoint common.Address, block uint64) (sent []sentLog, _ error) {
	outbox := bridge.Bridge{End: protocol.End{Bridge: endpoint}}
	query := filter(endpoint, bridge.QueuedTopic, common.Hash{}, common.Hash{}, addressTopic(p.from))
	logs, err := p.source.RPC.Logs(ctx, between(query, block, block))
	if err != nil {
		return nil, err
	}
	for _, log := range logs {
		run, err := outbox.ParseRun(&log)
		if err != nil {
			return nil, err
		}
		if run.Entries[0].Kind == protocol.Refund { // A refund names the deposit's recipient as its sender.
			continue
		}
		one := sentLog{index: log.Index}
		for _, entry := range run.Queued() {
			one.payments = append(one.payments, payment{entry, endpoint})
		}
		sent = append(sent, one)
	}
	return sent, nil
}
