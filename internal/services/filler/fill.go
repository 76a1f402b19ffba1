package filler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/protocol"
)

const (
	// maxTries ends the spending of gas on a lot that the Minter keeps passing over.
	maxTries = 3
	// maxPayments is the most that one step looks up.
	maxPayments = 20_000
	// maxPlans is how often a step plans, if the nodes' estimates of gas are higher than it expected.
	maxPlans = 4
	// sendSeconds is allowed for a fill to reach a block.
	sendSeconds = 2
)

// fill sends the fills that the policy allows.
func (f *Filler) fill(ctx context.Context, now time.Time) error {
	open, err := f.openLots(ctx)
	if f.stop != nil {
		return err
	}
	if err := f.approve(ctx); err != nil {
		return err
	}
	facts := f.facts(now)
	// Only a lot that could be filled alone, or that it may have filled, is worth a request.
	var wanted []*lot
	payments := 0
	for _, l := range open {
		if l.why = f.Config.objection(l, facts); (l.why == none || l.tries > 0) && payments < maxPayments {
			wanted, payments = append(wanted, l), payments+len(l.payments)
		}
	}
	f.isWaiting = f.isWaiting || slices.ContainsFunc(open, func(l *lot) bool { return !slices.Contains(hopeless, l.why) })
	if len(wanted) == 0 || facts.room == 0 {
		return err
	}
	return errors.Join(err, f.fillFrom(ctx, wanted, facts))
}

// hopeless are the reasons that the destination's next block is unlikely to end.
var hopeless = []reason{tooLarge, unconfirmed, late, mayExpire, refused, feeTooLow}

func (f *Filler) facts(now time.Time) facts {
	tokens := f.dest.tokens
	if f.needsAllowance() {
		tokens = min(tokens, f.dest.allowance)
	}
	_, spent := f.account.pending()
	return facts{
		height: f.home.head.Number, time: max(f.dest.head.Time, uint64(now.Unix())) + sendSeconds,
		atRisk: f.exposure(), tokens: tokens - min(tokens, spent),
		room: f.account.room(), maxGas: min(f.Config.MaxTxGas, f.account.sender.MaxGas(), tariff.InBlock(f.dest.head)),
		gasPrice: f.account.gasPrice(0), gas: usualGas(tariff.At(f.dest.head)),
	}
}

// openLots returns the lots that are not final and that nobody is known to have filled, in the lanes that are fit to fill.
func (f *Filler) openLots(ctx context.Context) (open []*lot, failure error) {
	f.isWaiting, f.laneStop = false, nil
	var stops [protocol.Lanes]error
	for _, q := range f.lanes() {
		if f.stop != nil {
			break
		}
		f.isDue = f.isDue || errors.Is(q.err, errReading)
		if q.err != nil && !errors.Is(q.err, errReading) {
			failure = errors.Join(failure, fmt.Errorf("lane %d: %w", q.lane, q.err))
		}
		if stops[q.lane] = f.whyNotLane(ctx, q); errors.Is(stops[q.lane], errStalled) { // All lanes have the same signers and coordinators.
			f.stop = stops[q.lane]
		} else if stops[q.lane] != nil {
			f.laneStop = cmp.Or(f.laneStop, fmt.Errorf("lane %d: %w", q.lane, stops[q.lane]))
		}
	}
	pending, _ := f.account.pending()
	for _, q := range f.lanes() {
		stop := cmp.Or(f.stop, stops[q.lane])
		for _, l := range q.after(f.passedCount(q)) {
			switch {
			case l.takenOn == f.branch || pending[l.ID] || l.tries >= maxTries:
			case stop != nil:
				l.why, f.isWaiting = stopped, true
			default:
				open = append(open, l)
			}
		}
	}
	return open, failure
}

// passedCount is how many of a lane's entries are final or minted. A fill would hardly bring those sooner.
func (f *Filler) passedCount(q *queue) uint64 {
	return max(q.finalCount(f.home.rule.FinalBlock(q.lane, f.home.head.Number)), f.dest.status.Consumed()[q.lane].Count)
}

// whyNotLane says why a lane's deposits may not be minted in time, or returns nil.
func (f *Filler) whyNotLane(ctx context.Context, q *queue) error {
	cursor, tip := f.dest.status.Consumed()[q.lane], bridge.TallyOf(f.home.status.Outbox[q.lane])
	switch {
	case q.err != nil:
		return q.err
	case !q.passes(cursor):
		return errDisagree
	case cursor.Count == tip.Count:
		return nil
	}
	next := q.runOf(cursor.Count + 1)
	if waiting, room := f.waitingWith(q.lane), f.roomOf(q.lane); waiting > room {
		return fmt.Errorf("deposits of %s dollars wait, and the daily cap and the token leave room to mint %s", waiting, room)
	}
	if backlog := f.dest.backlogs[q.lane]; backlog.Count > f.passedCount(q) && f.dest.head.Time <= backlog.EndsAt() {
		return errors.New("the Minter has marked the lane's deposits as a backlog that will lapse")
	}
	// A tag makes many blocks final at once, so FinalAt can be too early. What the filler saw itself comes first.
	isLatelyFinal := f.recent[0].rule.FinalBlock(q.lane, f.recent[0].head.Number) < next.Block
	if finalAt := f.home.rule.FinalAt(q.lane, next.Block); !isLatelyFinal && finalAt < f.home.head.Number {
		final, err := f.Home.HeaderByNumber(ctx, finalAt)
		if err != nil {
			return err
		}
		if waited := f.since(final); waited > f.Config.MaxStall.Duration {
			return fmt.Errorf("%w: a deposit has been final for %s and is not minted", errStalled, waited)
		}
	}
	return nil
}

func (f *Filler) roomOf(lane int) protocol.Amount {
	return min(protocol.Amount(f.dest.status.Allowance.DailyRoom[lane]), f.dest.mintRoom)
}

// waitingWith is a lane's deposits that wait, and those of the others that may be minted first, since all share the cap and the token's room.
func (f *Filler) waitingWith(lane int) (waiting protocol.Amount) {
	deposits := bridge.DirectionStatus{Source: f.home.status, Destination: f.dest.status}
	for other := range protocol.Lanes {
		if other == lane {
			waiting += deposits.InFlight(lane)
		} else {
			waiting += min(deposits.InFlight(other), f.roomOf(other))
		}
	}
	return waiting
}

func (f *Filler) needsAllowance() bool { return f.Route.Brindle.MintsIssuersToken(protocol.Brindle) }

// approve lets the bridge's mint move an issuer's token, which a fill needs.
func (f *Filler) approve(ctx context.Context) error {
	if !f.needsAllowance() || f.dest.allowance >= f.dest.tokens || f.account.next > f.account.included || f.account.room() == 0 {
		return nil
	}
	token, data := f.Route.Brindle.Token, bridge.Mint.PackApprove(f.Route.Brindle.Custodian, abi.MaxUint256)
	gas, err := f.estimate(ctx, token, data)
	if err == nil {
		err = f.account.send(ctx, token, data, withMargin(gas), nil)
	}
	if err != nil {
		return fmt.Errorf("approve the bridge's mint: %w", err)
	}
	return nil
}

func (f *Filler) estimate(ctx context.Context, to common.Address, data []byte) (uint64, error) {
	gas, err := f.Destination.EstimateGas(ctx, ethereum.CallMsg{From: f.Key.Address(), To: &to, Data: data}, f.dest.head.Hash)
	return gas, bridge.Explain(err)
}

// lookUp returns the lots that nobody has filled at the head, and marks their refused recipients.
func (f *Filler) lookUp(ctx context.Context, lots []*lot) (unfilled []*lot, _ error) {
	var ids []common.Hash
	var questions []bridge.Question
	for _, l := range lots {
		ids = append(ids, l.ID)
		for _, p := range l.payments {
			questions = append(questions, bridge.Word(f.Route.Brindle.Custodian, bridge.Mint.PackRefused(p.Recipient)))
		}
	}
	var records []bindings.FillOfOutput
	var refusals []protocol.Amount
	if err := f.Destination.Parallel(ctx, func(ctx context.Context) (err error) {
		records, err = readRecords(ctx, f.Destination, f.Route.Brindle, f.dest.head.Hash, ids)
		return err
	}, func(ctx context.Context) (err error) {
		refusals, err = askNumbers(ctx, f.Destination, f.dest.head.Hash, questions...)
		return err
	}); err != nil {
		return nil, err
	}
	for n, l := range lots {
		for i := range l.payments {
			l.leftOut.SetBit(&l.leftOut, i, uint(min(refusals[i], 1)))
		}
		if refusals = refusals[len(l.payments):]; records[n].Unpaid.Sign() == 0 {
			unfilled = append(unfilled, l)
		} else {
			l.takenOn = f.branch
		}
	}
	return unfilled, nil
}

// call is a batch that is ready to be sent.
type call struct {
	*batch
	data     []byte
	estimate uint64
	// surcharge is what the ledger takes besides the gas, in wei.
	surcharge *big.Int
}

// fillFrom plans, has the nodes estimate the plan's gas, and sends the part that holds. It plans the rest again at the costs that they found.
func (f *Filler) fillFrom(ctx context.Context, lots []*lot, facts facts) error {
	lots, err := f.lookUp(ctx, lots)
	if err != nil {
		return err
	}
	surchargePerGas := new(big.Int)
	for range maxPlans {
		batches, why := f.Config.plan(lots, facts)
		for l, reason := range why {
			l.why = reason
		}
		calls, err := ethrpc.Each(ctx, f.Destination, len(batches), func(ctx context.Context, i int) (call, error) {
			return f.prepare(ctx, batches[i], facts.maxGas)
		})
		if err != nil {
			return fmt.Errorf("estimate a fill's gas: %w", err)
		}
		gas := facts.gas
		lots = nil
		for _, c := range calls {
			limit := min(withMargin(c.estimate), facts.maxGas)
			if c.estimate > facts.maxGas || c.surplus < f.Config.inDollars(c.estimate, f.account.gasPrice(limit))+f.Config.inDollars(1, c.surcharge) {
				if share := new(big.Int).Div(c.surcharge, new(big.Int).SetUint64(max(c.estimate, 1))); share.Cmp(surchargePerGas) > 0 {
					surchargePerGas = share
				}
				if lots = append(lots, c.lots...); facts.gas.times(c.estimate, c.gas).payment > gas.payment {
					gas = facts.gas.times(c.estimate, c.gas)
				}
				continue
			}
			if err := f.account.send(ctx, f.dest.status.Contracts.Endpoint, c.data, limit, c.lots); err != nil {
				return err
			}
			f.Log.Debug("sent a fill", "nonce", f.account.next-1, "lane", c.lots[0].lane, "lots", len(c.lots), "gas", c.estimate)
		}
		if len(lots) == 0 {
			break
		}
		facts = f.facts(f.steppedAt)
		facts.gas, facts.gasPrice = gas, new(big.Int).Add(facts.gasPrice, surchargePerGas)
	}
	return nil
}

func (f *Filler) prepare(ctx context.Context, b *batch, maxGas uint64) (call, error) {
	lane := b.lots[0].lane
	// SECURITY: a reorg can give a lot any number that is not final. With its present number, a late fill could follow its mint.
	first := f.passedCount(f.queues[lane]) + 1
	fills := make([]bridge.LotFill, len(b.lots))
	for i, l := range b.lots {
		fills[i] = bridge.LotFill{Sender: l.Sender, Ref: l.ref, Offer: l.offer, First: first, LeftOut: &l.leftOut, Payments: l.payments}
	}
	data := f.book.bookmark().appendTo(bridge.PackFill(lane, fills))
	gas, err := f.estimate(ctx, f.dest.status.Contracts.Endpoint, data)
	if ethrpc.IsOutOfGas(err) {
		gas, err = max(2*b.gas, maxGas+1), nil
	}
	if err != nil {
		return call{}, err
	}
	surcharge, err := tariff.Surcharge(ctx, f.Destination, f.dest.head, data, gas)
	return call{b, data, gas, surcharge}, err
}
