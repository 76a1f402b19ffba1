package sending

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// Result is what became of one order of SubmitBatch. Its fields are what Submit would return.
type Result struct {
	Sent
	Err error
}

// SubmitBatch is Submit for any number of signed orders, of any senders and directions. It packs them into few transactions,
// in which one bad order holds up no other, and returns a Result for each once it is in a block or refused.
// Burns that a key has signed with a number of its window cost the least gas.
//
// It is safe to call again, with the orders in any grouping. It does not wait for a conflicting use of a reference to become
// final. Until then, that order's error is a *UsedError without ErrRefused.
func (c *Client) SubmitBatch(ctx context.Context, payer reading.Key, orders []Authorization) []Result {
	results, valid := make([]Result, len(orders)), make([]*submitted, 0, len(orders))
	for i, a := range orders {
		if results[i].Err = a.validateIn(c.Network, c.Route); results[i].Err == nil {
			o := c.newSubmitted(a, false)
			o.result, valid = &results[i], append(valid, o)
		}
	}
	sortByTurn(valid)
	var parts sync.WaitGroup
	room := new(capRoom)
	for _, direction := range protocol.Directions {
		orders := slices.DeleteFunc(slices.Clone(valid), func(o *submitted) bool { return o.Direction != direction })
		if len(orders) == 0 {
			continue
		}
		parts.Go(func() {
			at, err := c.Source(direction).LookAnyway(ctx)
			if err != nil {
				for _, o := range orders {
					o.result.Err = err
				}
				return
			}
			for _, part := range pack(at, orders) {
				parts.Go(func() { (&submission{client: c, payer: payer, orders: part, room: room}).run(ctx) })
			}
		})
	}
	parts.Wait()
	type name struct {
		reading.OwnRef
		direction protocol.Direction
	}
	isReported := map[name]bool{} // Of an order's copies, only one has moved money.
	for i, a := range orders {
		if paid := (name{reading.OwnRef{Owner: a.From, Hash: a.Ref()}, a.Direction}); results[i].Err == nil && !results[i].Repeat {
			results[i].Repeat, isReported[paid] = isReported[paid], true
		}
	}
	return results
}

// sortByTurn puts a sender's numbers together and in order, since none may be far ahead of its window.
func sortByTurn(orders []*submitted) {
	slices.SortStableFunc(orders, func(a, b *submitted) int {
		return cmp.Or(a.From.Cmp(b.From), cmp.Compare(a.Numbered.Number, b.Numbered.Number))
	})
}

var errNoOrderLeft = errors.New("no order is left")

// submitted is an order of SubmitBatch.
type submitted struct {
	Authorization
	compact []byte // its signature in 64 bytes, if its key has signed it and it can go by burnSigned or burnPacked
	result  *Result

	found      reading.Claim // at the last look that succeeded
	standing   *standing     // if it has been read at the block of its admission
	isAdmitted bool
	isBeyond   bool            // Its number is beyond its window, until its sender's earlier orders have moved that.
	hasRoom    bool            // A capRoom has counted it.
	spare      protocol.Amount // what its sender had left after it, when it was admitted
	isTried    bool            // It has just been found to succeed, so its next transaction needs no trial run.
	isSuspect  bool            // It was refused before, so it goes with others only if it succeeds alone.
	refusal    error
	obstacle   Obstacle // the kind of the refusal, if it is of one
	sends      int      // how many nonces have carried it
	nonce      uint64   // the last of them
	isSpent    bool     // A transaction has had it since its carriage last asked Again.
}

// submission is the orders of one transaction of SubmitBatch. They have one carrier.
type submission struct {
	client *Client
	payer  reading.Key
	orders []*submitted
	room   *capRoom      // nil if its orders have had theirs
	found  *conditions   // what admit last read
	seenAt *reading.View // the last look that succeeded
}

// open returns the orders that are still to be paid.
func (s *submission) open() []*submitted {
	return slices.DeleteFunc(slices.Clone(s.orders), func(o *submitted) bool { return o.refusal != nil || o.found.IsUsed() })
}

func (s *submission) run(ctx context.Context) {
	_, ours, err := s.client.ensure(ctx, s.client.Source(s.orders[0].Direction), s.payer, idempotentCall{
		done: func(at *reading.View) (bool, error) { return s.look(ctx, at) },
		next: func(at *reading.View) (step, error) { return s.next(ctx, at) },
	})
	for _, o := range s.orders {
		var hashes []common.Hash
		if o.sends > 0 {
			hashes = ours.hashes
		}
		switch at := s.seenAt; {
		case at != nil && o.found.IsUsed() && (!at.IsAlone || o.sends == 0):
			p := payment{from: o.From, orders: []Order{o.Order}, found: []reading.Claim{o.found}, isSigned: true}
			o.result.Sent, o.result.Err = s.client.resultOf(ctx, &p, at, hashes)
			s.client.Saw(o.result.MinBlock)
		case o.refusal == nil:
			o.result.Err = err
		case o.sends > 0:
			o.result.Err = refusedAgain(o.refusal)
		default:
			o.result.Err = o.refusal
		}
	}
}

func (s *submission) look(ctx context.Context, at *reading.View) (isDone bool, _ error) {
	asked := make([]reading.Claim, len(s.orders))
	for i, o := range s.orders {
		asked[i] = reading.ClaimOf(o.From, ReferenceOf(o.Order))
	}
	found, err := at.LookUp(ctx, asked)
	if err != nil {
		return false, err
	}
	for i, o := range s.orders {
		o.found = found[i]
	}
	s.seenAt = at
	return len(s.open()) == 0, nil
}

// next refuses the open orders that would fail, and returns the call that carries the others.
func (s *submission) next(ctx context.Context, at *reading.View) (step, error) {
	state, err := at.State(ctx)
	if err == nil {
		err = s.admit(ctx, at, state)
	}
	if err == nil && slices.ContainsFunc(s.open(), func(o *submitted) bool { return !o.isTried }) {
		err = s.refuseFailing(ctx, at, state)
	}
	if err == nil {
		s.room.take(s)
	}
	open := s.open()
	if err != nil || len(open) == 0 {
		return step{}, cmp.Or(err, reading.Refuse("%w", errNoOrderLeft))
	}
	open = fittingBlock(at, open)
	carrying := s.client.carrying(at, state, open, open[0].carrier().method)
	carrying.isFirst = !slices.ContainsFunc(open, func(o *submitted) bool { return o.sends > 0 })
	if open[0].isTried && open[0].compact != nil && at.Token == at.Custodian { // An estimate would have the nodes recover every signature many times.
		carrying.runGas = tariff.At(at.Head).Of(open[0].compactWork(true).Times(uint64(len(open))).Plus(tariff.AroundBurns))
	}
	for _, o := range s.orders {
		o.isTried = false
	}
	carrying.signed = func(nonce uint64) {
		for _, o := range open {
			if o.isSpent = true; o.sends == 0 || o.nonce != nonce {
				o.sends, o.nonce = o.sends+1, nonce
			}
		}
	}
	return carrying, nil
}

// alone returns the call of a submission's one order, or its refusal.
func (s *submission) alone(ctx context.Context, at *reading.View) (step, error) {
	next, err := s.next(ctx, at)
	next.isFirst = false // The caller's earlier transactions had the same order.
	return next, cmp.Or(s.orders[0].refusal, err)
}

// admit makes the checks of Submit, once for each order. An order that passes them uses up its sender's funds.
func (s *submission) admit(ctx context.Context, at *reading.View, state reading.LedgerState) error {
	fresh := slices.DeleteFunc(s.open(), func(o *submitted) bool { return o.isAdmitted })
	if len(fresh) == 0 {
		return nil
	}
	orders, senders := make([]Order, len(fresh)), map[common.Address]bool{}
	for i, o := range fresh {
		if orders[i] = o.Order; o.standing == nil {
			senders[o.From] = true
		}
	}
	found, err := s.client.conditionsAt(ctx, at, nil, slices.Collect(maps.Keys(senders)), orders)
	if err != nil {
		return err
	}
	s.found = found
	judge, lowest := s.client.ofSigned(), map[common.Address]uint64{}
	for _, o := range fresh {
		if _, isKnown := found.funds[o.From]; !isKnown {
			found.funds[o.From] = o.standing.Funds
		}
		held := found.funds[o.From]
		held.Allowed = maps.Clone(held.Allowed) // The view keeps a lone sender's.
		verdict := found.verdictOn(judge, o.From, o.Order)
		err := cmp.Or(o.checkBridge(at, state), o.checkForBatch(at), found.dated(verdict.Err))
		o.obstacle = verdict.Obstacle
		number, isInWindow := o.windowNumber()
		if first, isKnown := lowest[o.From]; err == nil && isKnown && isInWindow && !o.isBeyond {
			err = checkWindowSpan(first, number)
		}
		if err == nil {
			err = s.checkCarrier(ctx, at, state, o, held)
		}
		o.spare = held.Balance - min(held.Balance, o.taken())
		// A sender that pays itself without having shown a key may yet get code, so it is checked again.
		if o.isAdmitted = o.compact != nil || o.To != o.From; err == nil && !o.isAdmitted && held.HasCode {
			o.isAdmitted, err = s.client.checkOwnAddress(ctx, at, accountOf(s.payer), o.From, o.Order)
		}
		// SECURITY: only a compact order's signature has been verified, and a forged order must not crowd out a true one.
		if o.refusal = err; err == nil && o.compact != nil {
			held.Balance -= o.taken()
			for spender := range held.Allowed {
				held.Allowed[spender] -= min(held.Allowed[spender], o.taken())
			}
			found.funds[o.From] = held
			if _, isKnown := lowest[o.From]; !isKnown {
				lowest[o.From] = o.Numbered.Number
			}
		}
	}
	return nil
}

// refuseFailing makes a trial run. For each order that it shows to fail, a trial of that order alone gives the reason.
func (s *submission) refuseFailing(ctx context.Context, at *reading.View, state reading.LedgerState) error {
	try := func(ctx context.Context, from common.Address, call Call) ([]byte, error) {
		return at.RPC.Call(ctx, ethereum.CallMsg{From: from, To: &call.To, Value: call.Value, Data: call.Data}, at.Head.Hash)
	}
	open := s.open()
	by := open[0].carrier().method
	if by == byDepositPacked { // It would only count the orders that it made, and the Sponsor contract names them.
		by = bySponsor
	}
	output, err := try(ctx, s.payer.Address(), s.client.carrying(at, state, open, by).Call)
	if ethrpc.IsRevert(err) && by == byItself {
		open[0].refusal = reading.Doubted(rejection(at, err), at.Behind)
		return nil
	} else if ethrpc.IsRevert(err) {
		return rejection(at, err)
	} else if err != nil {
		return err
	}
	failing, areCertain, err := failingOf(open, output)
	if err != nil {
		return errors.Join(err, bridge.ErrOtherContract)
	}
	_, err = ethrpc.Each(ctx, at.RPC, len(failing), func(ctx context.Context, i int) (none struct{}, _ error) {
		o, from := failing[i], s.payer.Address()
		single := Call{state.Contracts.Endpoint, state.Fee(o.Amount), s.client.authorizedStep(o.Authorization).Data}
		if o.Form == Packed && single.Value.Sign() == 0 { // Only its owner's own call could say why it fails, and the owner may have no coin.
			own := o.Authorization
			own.Submitter = common.Address{}
			from, single.Data = o.From, s.client.authorizedStep(own).Data
		} else if o.Form == Packed {
			single = s.client.carrying(at, state, failing[i:i+1], by).Call
		}
		output, err := try(ctx, from, single)
		switch isPassedOver := err == nil && o.Form == Packed && len(output) > 0 && reading.AmountOf(output) == 0; {
		case isPassedOver:
			o.refusal = refuseAt(at, "%s would pass it over, as it does if the number is more than %d ahead of its window", at.Title, reading.WindowSize)
		case err == nil && !areCertain:
			return none, nil
		case err == nil:
			o.refusal = cmp.Or(s.client.checkOwnOrder(s.payer, o.Authorization, state),
				refuseAt(at, "it fails in this batch, because of an earlier order or for lack of gas; submit it alone"))
		case ethrpc.IsRevert(err):
			o.refusal = cmp.Or(o.checkBridge(at, state), rejection(at, err))
		default:
			return none, err
		}
		o.refusal = reading.Doubted(o.refusal, at.Behind)
		return none, nil
	})
	return err
}
