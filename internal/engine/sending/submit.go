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
		if results[i].Err = a.validate(c.Deployment); results[i].Err == nil {
			valid = append(valid, &submitted{Authorization: a, result: &results[i], compact: c.compactForm(a, false)})
		}
	}
	sortByTurn(valid)
	var parts sync.WaitGroup
	room := new(capRoom)
	for _, part := range c.pack(valid) {
		parts.Go(func() { (&submission{client: c, payer: payer, orders: part, room: room}).run(ctx) })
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

// pack divides orders among transactions.
func (c *Client) pack(orders []*submitted) (parts [][]*submitted) {
	var compact []*submitted
	var others [len(protocol.Sides)][]*submitted
	for _, o := range orders {
		if side := o.Direction.Source(); o.compact == nil {
			others[side] = append(others[side], o)
		} else {
			compact = append(compact, o)
		}
	}
	for _, alike := range others {
		parts = slices.AppendSeq(parts, slices.Chunk(alike, maxSponsored))
	}
	return slices.AppendSeq(parts, slices.Chunk(compact, maxSignedBurns(c.Ledgers[protocol.Brindle])))
}

var errNoOrderLeft = errors.New("no order is left")

// submitted is an order of SubmitBatch.
type submitted struct {
	Authorization
	compact []byte // its form for burnSigned, if it has one
	result  *Result

	found      reading.Claim // at the last look that succeeded
	standing   *standing     // if it has been read at the block of its admission
	isAdmitted bool
	hasRoom    bool            // A capRoom has counted it.
	spare      protocol.Amount // what its sender had left after it, when it was admitted
	isTried    bool            // It has just been found to succeed, so its next transaction needs no trial run.
	isSuspect  bool            // It was refused before, so it goes with others only if it succeeds alone.
	refusal    error
	obstacle   Obstacle // the kind of the refusal, if it is of one
	sends      int      // how many nonces have carried it
	nonce      uint64   // the last of them
}

// submission is the orders of one transaction of SubmitBatch. Either all have a compact form or none has.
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
			p := payment{from: o.From, orders: []Order{o.Order}, found: []reading.Claim{o.found}}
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
	carrying := s.client.carrying(at, state, open)
	carrying.isFirst = !slices.ContainsFunc(open, func(o *submitted) bool { return o.sends > 0 })
	if open[0].isTried && open[0].compact != nil && at.Token == at.Custodian { // An estimate would have the nodes recover every signature many times.
		carrying.runGas = uint64(len(open))*gasPerSignedBurn + gasAroundSignedBurns
	}
	for _, o := range s.orders {
		o.isTried = false
	}
	carrying.signed = func(nonce uint64) {
		for _, o := range open {
			if o.sends == 0 || o.nonce != nonce {
				o.sends, o.nonce = o.sends+1, nonce
			}
		}
	}
	return carrying, nil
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
	found, err := s.client.conditionsAt(ctx, at, slices.Collect(maps.Keys(senders)), orders)
	if err != nil {
		return err
	}
	s.found = found
	lowest := map[common.Address]uint64{}
	for _, o := range fresh {
		if _, isKnown := found.funds[o.From]; !isKnown {
			found.funds[o.From] = o.standing.Funds
		}
		held := found.funds[o.From]
		err := cmp.Or(o.checkBridge(at, state), o.checkForBatch(at), found.judge(o.From, o.Order))
		if err != nil {
			o.obstacle, _ = (&judgement{conditions: new(*found), from: o.From, left: held.Balance}).admit(o.Order)
		}
		number, isInWindow := o.windowNumber()
		if first, isKnown := lowest[o.From]; err == nil && isKnown && isInWindow {
			err = checkWindowSpan(first, number)
		}
		if err == nil && o.compact != nil {
			err = o.checkCompact(at, state, held)
		}
		o.spare = held.Balance - min(held.Balance, o.Amount)
		// A sender that pays itself without having shown a key may yet get code, so it is checked again.
		if o.isAdmitted = o.compact != nil || o.To != o.From; err == nil && !o.isAdmitted && held.HasCode {
			o.isAdmitted, err = s.client.checkOwnAddress(ctx, at, accountOf(s.payer), o.From, o.Order)
		}
		// SECURITY: only a compact order's signature has been verified, and a forged order must not crowd out a true one.
		if o.refusal = err; err == nil && o.compact != nil {
			held.Balance -= o.Amount
			for spender := range held.Allowed {
				held.Allowed[spender] -= o.Amount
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
	try := func(ctx context.Context, call Call) ([]byte, error) {
		return at.RPC.Call(ctx, ethereum.CallMsg{From: s.payer.Address(), To: &call.To, Value: call.Value, Data: call.Data}, at.Head.Hash)
	}
	open := s.open()
	output, err := try(ctx, s.client.carrying(at, state, open).Call)
	if ethrpc.IsRevert(err) {
		return rejection(at, err)
	} else if err != nil {
		return err
	}
	failing, areCertain, err := failingOf(open, output)
	if err != nil {
		return errors.Join(err, bridge.ErrOtherContract)
	}
	_, err = ethrpc.Each(ctx, at.RPC, len(failing), func(ctx context.Context, i int) (none struct{}, _ error) {
		o := failing[i]
		switch _, err := try(ctx, Call{state.Contracts.Endpoint, state.Fee(o.Amount), s.client.authorizedStep(o.Authorization).Data}); {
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
