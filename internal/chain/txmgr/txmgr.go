package txmgr

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
)

const (
	// Fees are offered at premium/par times the market rate.
	par           = 100
	maxPremium    = par << 30
	tipMaxAgeSecs = 30
	maxAttempts   = 6
	// gentleFalls is how many successes in a row take a sixteenth off the premium. That undoes more than one bump, so whatever the
	// last bump overcame has gone by then, and each further success halves it.
	gentleFalls = 8
)

// ErrBlocked means that a pending transaction may tip too little, and that only one with less gas can replace it.
var ErrBlocked = errors.New("an earlier transaction is in the way")

// ErrAtMaxFee marks an offer that was refused as underpriced, and cannot be raised.
var ErrAtMaxFee = errors.New("at the most that max_fee_gwei allows")

// Sender sends one account's transactions, when its caller says. Nobody else may use the account. If a transaction from
// before a restart is still in the mempool, the Sender outbids it. It is not safe for concurrent use.
type Sender struct {
	ledger    ethrpc.Client
	key       keys.Key
	submitter *Submitter
	maxFee    *big.Int
	maxTip    *big.Int // at head

	head     ethrpc.Header
	included uint64 // the account's nonce at head
	next     uint64
	// unknownEnd follows the last nonce that SkipUnknown has left to another transaction.
	unknownEnd uint64
	// suggested is the nodes' going tip, and tip is that or the median of a block that outbid us.
	suggested, tip *big.Int
	tipTime        uint64
	premium        int64
	falls          int      // since the premium last rose
	paidTip        *big.Int // the highest of our transactions that were included since the head before
	paidGas        uint64   // and the sum of their gas limits
	// realTips are what each of them paid, which is less than it offered if its max fee left no room for that.
	realTips []*big.Int

	// leastTip is offered at least, and keeps transactions above a crowd. It is nil while ties do not matter.
	leastTip *big.Int

	isDisowned bool // some were included, but too few to set the head's median tip

	// offers holds the last transaction that a node accepted for each nonce that has not been included.
	offers map[uint64]*types.Transaction
	// floors holds the last that was accepted or refused as underpriced. The next for that nonce must offer more.
	floors map[uint64]*types.Transaction
	// leftOut is the last such offer.
	leftOut leftOut
	// calls holds the fees of each nonce whose last transaction had data, and keeps them for a while after its inclusion.
	calls map[uint64]bid
	// stranded holds those that a node accepted behind a failure in their group, of which the caller has not been told.
	stranded map[uint64]*types.Transaction
	// gasLimit is the most gas to give a transaction until the block time gasLimitEnd.
	gasLimit, gasLimitEnd uint64
	// unpaidGas is the gas of the last transaction that the account could not pay for, or zero if it can again.
	unpaidGas uint64
	guess     guess
}

// Sent identifies a transaction that a node has accepted.
type Sent struct {
	Nonce uint64
	Hash  common.Hash
}

// New returns a sender that never offers more than maxFeeGwei per unit of gas.
func New(ledger ethrpc.Client, chainID uint64, key keys.Key, maxFeeGwei uint64) *Sender {
	return &Sender{
		ledger:    ledger,
		key:       key,
		submitter: NewSubmitter(ledger, chainID, key),
		maxFee:    inWei(maxFeeGwei),
		maxTip:    inWei(maxFeeGwei),
		premium:   par,
		offers:    map[uint64]*types.Transaction{},
		calls:     map[uint64]bid{},
		stranded:  map[uint64]*types.Transaction{},
		floors:    map[uint64]*types.Transaction{},
	}
}

// Address is the sending account.
func (s *Sender) Address() common.Address { return s.key.Address() }

// Observe must be called with each new head, and before the first Send. It returns how many of the
// account's transactions that chain includes. After a reorg, that can be fewer than before.
func (s *Sender) Observe(ctx context.Context, head ethrpc.Header) (included uint64, err error) {
	tasks, observe := s.Prepare(head)
	if err := s.ledger.Parallel(ctx, tasks...); err != nil {
		return 0, err
	}
	return observe(), nil
}

// Prepare is Observe in two parts, for a caller that makes other requests at the same time. The tasks may run while the
// Sender is in use. Call observe once they have all succeeded.
func (s *Sender) Prepare(head ethrpc.Header) (tasks []ethrpc.Task, observe func() (included uint64)) {
	var included uint64
	var suggested *big.Int
	tasks = append(tasks, func(ctx context.Context) (err error) {
		if included, err = s.ledger.Nonce(ctx, s.key.Address(), head.Hash); err != nil {
			return fmt.Errorf("read the nonce of %s: %w", s.key.Address(), err)
		}
		return nil
	})
	var balance *big.Int
	if s.unpaidGas > 0 {
		tasks = append(tasks, func(ctx context.Context) error {
			balance, _ = s.ledger.Balance(ctx, s.key.Address(), head.Hash) // Without it, the next block shows a top-up.
			return nil
		})
	}
	hasTip := s.tip != nil
	needsTip := !hasTip || head.Time >= s.tipTime+tipMaxAgeSecs
	if needsTip {
		tasks = append(tasks, func(ctx context.Context) error {
			tip, err := s.ledger.SuggestTip(ctx)
			if err == nil {
				suggested = bigMin(goingTip(tip), mostTip(s.ledger, s.maxFee))
			} else if !hasTip {
				return fmt.Errorf("ask for the going tip: %w", err)
			}
			return nil
		})
	}
	return tasks, func() uint64 {
		if needsTip {
			s.suggested, s.tip, s.tipTime = cmp.Or(suggested, s.suggested), cmp.Or(suggested, s.tip), head.Time
		}
		if included < s.included || included > s.next {
			s.next = included
		}
		if head.Hash != s.head.Hash {
			s.guess = s.guess.atNextHead()
		}
		if head.IsAmsterdam != s.head.IsAmsterdam {
			clear(s.offers) // They have the gas of other rules, so none is worth sending again. Their floors stay.
		}
		s.head, s.included, s.maxTip = head, included, mostTip(s.ledger, s.maxFee)
		s.noteBalance(balance)
		s.paidTip, s.paidGas, s.realTips, s.isDisowned = common.Big0, 0, nil, false
		for nonce, tx := range s.offers {
			if nonce < included {
				s.paidTip, s.paidGas = bigMax(s.paidTip, tx.GasTipCap()), s.paidGas+tx.Gas()
				s.realTips = append(s.realTips, bigMin(tx.GasTipCap(), new(big.Int).Sub(tx.GasFeeCap(), head.BaseFee)))
			}
		}
		isUsed := func(nonce uint64, _ *types.Transaction) bool { return nonce < included }
		maps.DeleteFunc(s.offers, isUsed)
		maps.DeleteFunc(s.floors, isUsed)
		maps.DeleteFunc(s.stranded, isUsed)
		s.recallOrphans()
		return included
	}
}

// Send submits a call with the next nonce. After an error the nonce is reused, although the failed transaction may have
// reached the mempool and may still be included.
func (s *Sender) Send(ctx context.Context, to common.Address, data []byte, gas uint64) (Sent, error) {
	return s.send(ctx, s.next, to, data, gas, nil)
}

// Pay is Send for a call that carries some of the native coin.
func (s *Sender) Pay(ctx context.Context, to common.Address, data []byte, gas uint64, value *big.Int) (Sent, error) {
	return s.send(ctx, s.next, to, data, gas, value)
}

// Replace submits a call in place of the pending transaction with that nonce.
func (s *Sender) Replace(ctx context.Context, nonce uint64, to common.Address, data []byte, gas uint64) (Sent, error) {
	return s.send(ctx, nonce, to, data, gas, nil)
}

// Cost returns the balance needed to send a transaction with that much gas at the current fees.
func (s *Sender) Cost(gas uint64) *big.Int {
	_, feeCap := s.fees()
	return new(big.Int).Mul(feeCap, new(big.Int).SetUint64(gas))
}

// Price returns the most that each unit of gas would cost in the next block, for a transaction with that nonce and gas. That includes
// what it takes to replace a pending one.
func (s *Sender) Price(nonce, gas uint64) *big.Int {
	tip, feeCap := s.feesFor(nonce, gas)
	return bigMin(feeCap, new(big.Int).Add(tip, outbid(s.head.BaseFee)))
}

// MaxGas is the most gas that the next transaction should have. With more, the node's fee cap would force its fees down,
// or it would be about as large as one that was recently refused.
func (s *Sender) MaxGas() uint64 {
	most := s.unrefusedGas()
	if limit := s.submitter.costLimit; limit != nil {
		_, feeCap := s.fees()
		if old := s.floors[s.next]; old != nil {
			feeCap = bigMax(feeCap, outbid(outbid(outbid(old.GasFeeCap())))) // The replacement should be replaceable too.
		}
		if gas := new(big.Int).Div(limit, bigMax(feeCap, common.Big1)); gas.IsUint64() {
			most = min(most, gas.Uint64())
		}
	}
	return most
}

// MostGas is like MaxGas, but leaves only enough under the node's fee cap to pay the market rate for two more blocks.
func (s *Sender) MostGas() uint64 {
	most := s.unrefusedGas()
	if limit := s.submitter.costLimit; limit != nil {
		if gas := new(big.Int).Div(limit, new(big.Int).Add(outbid(outbid(s.head.BaseFee)), s.tip)); gas.IsUint64() {
			most = min(most, gas.Uint64())
		}
	}
	return most
}

// unrefusedGas is the most gas that the latest refusals leave a transaction.
func (s *Sender) unrefusedGas() uint64 {
	most := cmp.Or(s.guess.gas, math.MaxUint64)
	if s.head.Time < s.gasLimitEnd {
		most = min(most, s.gasLimit)
	}
	if s.unpaidGas > 0 {
		most = min(most, s.unpaidGas/4*3)
	}
	return most
}

// Shrink lowers MaxGas for a while, because a transaction with that much gas did not get through.
func (s *Sender) Shrink(gas uint64) {
	s.gasLimit, s.gasLimitEnd = gas/4*3, s.head.Time+limitSecs
	if gas > params.MaxTxGas && gas <= 2*params.MaxTxGas {
		s.gasLimit = params.MaxTxGas // It is the most common limit.
	}
}

// IsPricedOut reports whether the base fee has outgrown the pending transaction with that nonce. Its replacement then
// needs the new market rate, and no premium on top of it.
func (s *Sender) IsPricedOut(nonce uint64) bool {
	tx := s.offers[nonce]
	return tx != nil && tx.GasFeeCapIntCmp(s.head.BaseFee) <= 0
}

// IsAtMaxFee reports whether the pending transaction with that nonce tips all that the sender may, so that nothing can replace it.
func (s *Sender) IsAtMaxFee(nonce uint64) bool { return s.Tip(nonce).Cmp(s.maxTip) >= 0 }

// Rebroadcast sends the pending transaction with that nonce again, unchanged, in case the node has lost it. It does
// nothing, and returns false, unless there is one to that address.
func (s *Sender) Rebroadcast(ctx context.Context, nonce uint64, to common.Address) bool {
	tx := s.offers[nonce]
	if tx == nil || tx.To() == nil || *tx.To() != to {
		return false
	}
	_ = s.ledger.Send(ctx, tx) // The usual answer is that the node has it.
	return true
}

// CanPayBaseFee reports whether the head's base fee is below the most that the sender may offer.
func (s *Sender) CanPayBaseFee() bool { return s.head.BaseFee.Cmp(s.maxFee) < 0 }

func (s *Sender) send(ctx context.Context, nonce uint64, to common.Address, data []byte, gas uint64, value *big.Int) (Sent, error) {
	if !s.CanPayBaseFee() {
		return Sent{}, fmt.Errorf("the base fee of %s wei is more than max_fee_gwei allows; waiting for it to fall", s.head.BaseFee)
	}
	if s.keepLeftOut(ctx, nonce, gas) {
		return Sent{}, ErrLeftOut
	}
	fees := func() (tip, feeCap *big.Int) {
		if s.isStranded(nonce, to, data, gas) {
			return s.stranded[nonce].GasTipCap(), s.stranded[nonce].GasFeeCap()
		}
		return s.feesFor(nonce, gas)
	}
	for attempt := 1; ; attempt++ {
		tx, err := s.submitter.submit(ctx, s.head, types.DynamicFeeTx{Nonce: nonce, Gas: gas, To: &to, Value: value, Data: data}, fees)
		switch {
		case err == nil:
			s.next = max(s.next, nonce+1)
			s.noteAccepted(tx)
			return Sent{tx.Nonce(), tx.Hash()}, nil
		case ethrpc.IsUnaffordable(err) && s.premium > par:
			// Otherwise only a success lowers the fees, so a rival who bid them above our balance could stop us for
			// good.
			s.premium, s.floors[nonce] = max(s.premium*2/3, par), s.offers[nonce]
			return Sent{}, fmt.Errorf("send from %s: %w", s.key.Address(), err)
		case ethrpc.IsUnaffordable(err):
			// The balance may also have to cover a fee for the data, as on an OP chain, which no field shows.
			s.unpaidGas, s.floors[nonce] = gas, s.offers[nonce]
			return Sent{}, fmt.Errorf("%w: %w", s.OutOfCoin(), err)
		case ethrpc.IsGasTooHigh(err):
			s.Shrink(gas)
			s.floors[nonce] = s.offers[nonce]
			return Sent{}, fmt.Errorf("send from %s: %w: %w", s.key.Address(), ErrTooMuchGas, err)
		case ethrpc.IsUnexplained(err):
			return Sent{}, s.explain(tx, err)
		case !ethrpc.IsUnderpriced(err):
			return Sent{}, fmt.Errorf("send from %s: %w", s.key.Address(), err)
		case tx.GasTipCapIntCmp(s.maxTip) == 0:
			return Sent{}, fmt.Errorf("%w, %w", err, ErrAtMaxFee)
		case tx.GasTipCapIntCmp(s.ceiling(gas)) == 0:
			if old := s.offers[nonce]; old == nil || old.GasTipCapIntCmp(old.GasFeeCap()) < 0 {
				err = fmt.Errorf("%w: %w", ErrBlocked, err)
			}
			s.Shrink(gas)
			return Sent{}, fmt.Errorf("%w: %w, at the most that the node's fee cap allows; raise its --rpc.txfeecap", ErrTooMuchGas, err)
		}
		if ethrpc.IsReplacementUnderpriced(err) {
			s.floors[nonce] = raised(tx) // It is our own, from before a restart, so only this nonce needs more.
		} else {
			s.floors[nonce] = tx
			s.BumpFee()
		}
		if attempt == maxAttempts {
			return Sent{}, fmt.Errorf("send from %s: %w", s.key.Address(), err)
		}
	}
}

// Underbid has send's transactions go behind all that are pending, at that percentage of the market rate. Any
// at the market rate comes before them, and below 89 it also replaces them without a surcharge.
func (s *Sender) Underbid(percent int64, send func()) {
	defer func(premium int64) { s.premium = premium }(s.premium)
	for s.offers[s.next] != nil && len(s.offers[s.next].Data()) == 0 {
		s.next++
	}
	s.premium = par * percent / 100
	send()
}

// BumpFee raises the fees of later transactions by half, which is more than any node asks for a replacement.
func (s *Sender) BumpFee() {
	if tip, _ := s.fees(); tip.Cmp(s.maxTip) < 0 {
		s.premium = min(s.premium*3/2, maxPremium)
	}
	s.falls = 0
}

// BreakTie raises the fees by the least step.
func (s *Sender) BreakTie() { s.premium++ }

// RaiseToMedian raises the tip to the head block's median, unless that is nil, and reports whether it had outbid us. Call it after that block
// left out a transaction, because nodes suggest a tip from each block's cheapest transactions, which may be our own.
func (s *Sender) RaiseToMedian(paid *big.Int) bool {
	if paid == nil {
		return false
	}
	paid, s.maxTip = s.worthMatching(paid), mostTip(s.ledger, s.maxFee) // The median may have been read since the head.
	offered, _ := s.fees()
	if s.leastTip != nil && s.included < s.next {
		offered = bigMin(offered, s.Tip(s.included)) // It may have been sent before the blocks were full.
	}
	// We may have filled that block ourselves. If others did, their equal tips are older and come first.
	if order := paid.Cmp(bigMax(offered, s.paidTip)); order < 0 || (order == 0 && !s.isDisowned) {
		return false
	}
	s.tip, s.tipTime, s.premium = bigMin(paid, s.maxTip), s.head.Time, par
	return true
}

// DisownMedian tells RaiseToMedian that the head's median tip is not ours, if we had under half of its gas.
func (s *Sender) DisownMedian() {
	if s.paidGas < s.head.Gas/2 {
		s.paidTip, s.isDisowned = common.Big0, s.paidGas > 0
	}
}

// Tip returns what the pending transaction with that nonce offers, or zero if there is none.
func (s *Sender) Tip(nonce uint64) *big.Int {
	if tx := s.offers[nonce]; tx != nil {
		return tx.GasTipCap()
	}
	return new(big.Int)
}

// PricePaid returns what each unit of gas cost, if the head has included exactly one transaction of ours, and otherwise nil.
func (s *Sender) PricePaid() *big.Int {
	if len(s.realTips) != 1 {
		return nil
	}
	return new(big.Int).Add(s.head.BaseFee, s.realTips[0])
}

// CameFirst reports whether the head had transactions of ours in its first half, given its median tip.
func (s *Sender) CameFirst(median *big.Int) bool {
	order := s.paidTip.Cmp(median)
	return order > 0 || (order == 0 && s.paidGas >= s.head.Gas/2)
}

// MayHaveSet reports whether a tip in the head may be ours, or that of a twin who pays all that we would.
func (s *Sender) MayHaveSet(paid *big.Int) bool {
	return new(big.Int).Add(paid, s.head.BaseFee).Cmp(s.maxFee) >= 0 || slices.ContainsFunc(s.realTips, func(tip *big.Int) bool { return tip.Cmp(paid) == 0 })
}

// IsCappedAt reports whether the node's fee cap, and not max_fee_gwei, keeps a transaction with that much gas from tipping more than that.
func (s *Sender) IsCappedAt(tip *big.Int, gas uint64) bool {
	fee := new(big.Int).Add(tip, outbid(s.head.BaseFee))
	return s.ceiling(gas).Cmp(fee) <= 0 && s.maxFee.Cmp(fee) > 0
}

// StayAbove makes later transactions tip at least that much, and a wei over the market rate, which wins a tie with older
// ones. Nil ends that.
//
// While that gets transactions in, the node's fee cap is not tried again. The one that tried it would go below the crowd, and hold up the rest.
func (s *Sender) StayAbove(tip *big.Int) {
	if s.leastTip = tip; tip == nil || tip.Sign() == 0 {
		return
	}
	if s.leastTip = s.worthMatching(tip); s.paidGas > 0 {
		s.submitter.learnedAt = s.head.Time
	}
}

// DecayFee lowers the fees a step toward the market rate. Call it when a transaction succeeded in time.
func (s *Sender) DecayFee() {
	if s.falls++; s.falls > gentleFalls && !s.head.IsFull() {
		s.premium = max(s.premium/2, par)
	} else {
		s.premium = max(s.premium*15/16, par)
	}
}

// feesFor returns the fees for a nonce, which are enough to replace our own transaction if one is pending there. That
// surcharge ends with the nonce, so replacing our own transactions does not raise the fees of later ones.
func (s *Sender) feesFor(nonce, gas uint64) (tip, feeCap *big.Int) {
	return s.feesOver(s.floors[nonce], gas)
}

// feesOver is feesFor with the transaction to be replaced, or nil.
func (s *Sender) feesOver(old *types.Transaction, gas uint64) (tip, feeCap *big.Int) {
	tip, feeCap = s.fees()
	return s.submitter.fit(bid{tip, feeCap}, old, gas, s.head.BaseFee, bid{s.maxTip, s.maxFee})
}

func (s *Sender) ceiling(gas uint64) *big.Int { return s.submitter.ceiling(gas, s.maxFee) }

func (s *Sender) fees() (tip, feeCap *big.Int) {
	raise := func(price *big.Int) *big.Int {
		price = new(big.Int).Mul(price, big.NewInt(s.premium))
		return bigMin(price.Div(price, big.NewInt(par)), s.maxFee)
	}
	market := marketBid(s.tip, s.head.BaseFee)
	tip, feeCap = raise(market.tip), raise(market.feeCap)
	if s.leastTip == nil || s.premium < par {
		return tip, feeCap
	}
	more := new(big.Int).Sub(bigMax(s.leastTip, new(big.Int).Add(tip, common.Big1)), tip)
	return bigMin(new(big.Int).Add(tip, more), s.maxFee), bigMin(more.Add(more, feeCap), s.maxFee)
}
