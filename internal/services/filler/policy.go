package filler

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/protocol"
)

// lot is up to 96 payments of one fast deposit, which are filled together.
type lot struct {
	protocol.Lot
	lane     int
	block    uint64
	ref      common.Hash
	offer    protocol.Offer
	payments []protocol.Payment

	leftOut big.Int // a bit for each payment whose recipient is refused
	takenOn int     // the branch of the destination on which some filler has it, or zero
	tries   int     // transactions of ours that had it, and are in a block
	why     reason  // it was last passed over
}

// reason says why a lot is not filled. It is a label of a metric.
type reason string

const (
	none        reason = ""
	stopped     reason = "stopped"
	tooLarge    reason = "amount"
	unconfirmed reason = "confirmations"
	late        reason = "late"
	mayExpire   reason = "lifetime"
	refused     reason = "refused"
	feeTooLow   reason = "fee"
	overLimit   reason = "max_at_risk"
	overSender  reason = "max_per_sender"
	overGas     reason = "max_tx_gas"
	outOfTokens reason = "tokens"
)

var reasons = []reason{stopped, tooLarge, unconfirmed, late, mayExpire, refused, feeTooLow, overLimit, overSender, overGas, outOfTokens}

// sum is what the lot's depositor has sent.
func (l *lot) sum() (sum protocol.Amount) {
	for _, p := range l.payments {
		sum += p.Amount
	}
	return sum
}

// price returns what a filler pays for the lot, and the fee that it is minted on top of that.
func (l *lot) price() (cost, fee protocol.Amount) {
	return priceOf(l.payments, l.offer, new(big.Int).Not(&l.leftOut))
}

func priceOf(payments []protocol.Payment, offer protocol.Offer, bits *big.Int) (cost, fee protocol.Amount) {
	for i, p := range payments {
		if bits.Bit(i) == 1 {
			cost, fee = cost+p.Amount-offer.Fee(p.Amount), fee+offer.Fee(p.Amount)
		}
	}
	return cost, fee
}

// exposure is what the filler has paid, or may yet pay, and has not got back.
type exposure struct {
	total    protocol.Amount
	bySender map[common.Address]protocol.Amount
}

func (e *exposure) add(sender common.Address, amount protocol.Amount) {
	if e.bySender == nil {
		e.bySender = map[common.Address]protocol.Amount{}
	}
	e.total += amount
	e.bySender[sender] += amount
}

// facts are all that a decision rests on, besides the policy and the lots.
type facts struct {
	height uint64 // of the home ledger
	time   uint64 // by which a fill that is sent now should be in a block
	atRisk exposure
	tokens protocol.Amount // that it can spend
	// room is how many transactions it may send, and maxGas the most for one.
	room     int
	maxGas   uint64
	gasPrice *big.Int
	gas      gasModel
}

// gasModel predicts what fills take. The nodes' estimates correct it, since it depends on the token and on who is a new holder.
type gasModel struct{ call, lot, payment uint64 }

func usualGas(prices tariff.Tariff) gasModel {
	return gasModel{prices.Of(tariff.FillCall), prices.Of(tariff.FillLot), prices.Of(tariff.FillPayment)}
}

func (g gasModel) of(l *lot) uint64 { return g.lot + g.payment*uint64(len(l.payments)) }

func (g gasModel) times(numerator, denominator uint64) gasModel {
	return gasModel{g.call * numerator / denominator, g.lot * numerator / denominator, g.payment * numerator / denominator}
}

// batch is the lots of one transaction, which are of one lane.
type batch struct {
	lots       []*lot
	gas, bytes uint64
	// surplus is what their fees leave for gas.
	surplus protocol.Amount
}

const (
	// maxTxBytes is geth's limit, less room for the bookmark and the signature.
	maxTxBytes = 127 << 10
	// lotBytes is a lot's size in calldata, but for its payments.
	lotBytes = 10 * 32
)

// Tiers returns Confirmations, or their default.
func (p Policy) Tiers() []Tier {
	if len(p.Confirmations) == 0 {
		return DefaultTiers
	}
	return p.Confirmations
}

// largest is the greatest sum of a lot that may be filled.
func (p Policy) largest() protocol.Amount { return p.Tiers()[len(p.Tiers())-1].UpTo }

// inDollars values gas, and rounds up.
func (p Policy) inDollars(gas uint64, price *big.Int) protocol.Amount {
	value := new(big.Int).Mul(price, new(big.Int).SetUint64(gas))
	value.Mul(value, new(big.Int).SetUint64(uint64(p.CoinPrice))).Add(value, big.NewInt(params.Ether-1))
	return capped(value.Div(value, big.NewInt(params.Ether)))
}

// capped converts an amount of any size to one that sums cannot overflow.
func capped(value *big.Int) protocol.Amount {
	const most = 1 << 62
	if value.BitLen() > 62 {
		return most
	}
	return protocol.Amount(value.Uint64())
}

// surplus is what a lot's fee leaves for gas. The lot must offer at least MinFeeBps.
func (p Policy) surplus(l *lot) protocol.Amount {
	_, fee := l.price()
	_, least := priceOf(l.payments, protocol.Offer{FeeBps: p.MinFeeBps}, new(big.Int).Not(&l.leftOut))
	return fee - least
}

// objection says why a lot should not be filled now, even if no other is.
//
// SECURITY: the Minter takes a fill of anything. These checks are all that limits a filler's losses.
func (p Policy) objection(l *lot, f facts) reason {
	sum := l.sum()
	tier := slices.IndexFunc(p.Tiers(), func(t Tier) bool { return sum <= t.UpTo })
	cost, _ := l.price()
	switch {
	case tier < 0:
		return tooLarge
	case l.Deadline < f.time+uint64(p.MinLifetime.Seconds()):
		return mayExpire
	case l.offer.FillBy < f.time:
		return late
	case f.height+1 < l.block+p.Tiers()[tier].Blocks:
		return unconfirmed
	case cost == 0:
		return refused
	case l.offer.FeeBps < p.MinFeeBps || p.surplus(l) < p.inDollars(f.gas.of(l), f.gasPrice):
		return feeTooLow
	case f.atRisk.total+cost > p.MaxAtRisk:
		return overLimit
	case f.atRisk.bySender[l.Sender]+cost > p.MaxPerSender:
		return overSender
	case f.gas.call+f.gas.of(l) > f.maxGas:
		return overGas
	case cost > f.tokens:
		return outOfTokens
	}
	return none
}

// plan chooses the lots to fill, the highest rate of fee first and then in the order given. It also says why each other must wait.
func (p Policy) plan(lots []*lot, f facts) (batches []*batch, why map[*lot]reason) {
	lots, why = slices.Clone(lots), map[*lot]reason{}
	slices.SortStableFunc(lots, func(a, b *lot) int { return cmp.Compare(b.offer.FeeBps, a.offer.FeeBps) })
	before := f.atRisk
	f.atRisk = exposure{total: before.total, bySender: map[common.Address]protocol.Amount{}}
	for _, l := range lots {
		f.atRisk.bySender[l.Sender] = before.bySender[l.Sender]
	}

	var open [protocol.Lanes]*batch
	for _, l := range lots {
		if why[l] = p.objection(l, f); why[l] != none {
			continue
		}
		// A third of a transaction is left for new holders.
		b, gas, bytes := open[l.lane], f.gas.of(l), uint64(lotBytes+protocol.PaymentSize*len(l.payments))
		if b == nil || b.gas+gas > f.maxGas/3*2 || b.bytes+bytes > maxTxBytes {
			if len(batches) >= f.room {
				continue
			}
			b = &batch{gas: f.gas.call}
			open[l.lane], batches = b, append(batches, b)
		}
		b.lots, b.gas, b.bytes, b.surplus = append(b.lots, l), b.gas+gas, b.bytes+bytes, b.surplus+p.surplus(l)
		cost, _ := l.price()
		f.atRisk.add(l.Sender, cost)
		f.tokens -= cost
	}
	return slices.DeleteFunc(batches, func(b *batch) bool {
		isLoss := b.surplus < p.inDollars(b.gas, f.gasPrice)
		for _, l := range b.lots {
			if isLoss {
				why[l] = feeTooLow
			}
		}
		return isLoss
	}), why
}
