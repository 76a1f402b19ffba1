// Package txmgr owns one account's nonces and fees on one ledger.
//
// It remembers nothing that the ledger does not know better. The nonce comes from the head, and the price
// of replacing a transaction from an earlier life is found by offering more until the node accepts.
package txmgr

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
)

const (
	// Fees are offered at premium/par times the going rate.
	par           = 100
	maxPremium    = par << 30
	minTipWei     = params.GWei / 1_000
	tipMaxAgeSecs = 30
	maxAttempts   = 6
)

// Sender sends one account's transactions. Nobody else may use the account. It is not safe for concurrent use.
type Sender struct {
	ledger  chain.Ledger
	key     keys.Key
	chainID *big.Int
	maxFee  *big.Int

	head     chain.Header
	included uint64 // the account's nonce at head
	next     uint64
	tip      *big.Int
	tipTime  uint64
	premium  int64
}

// Sent identifies a transaction that a node has accepted.
type Sent struct {
	Nonce uint64
	Hash  common.Hash
}

// New returns a sender that never offers more than maxFeeGwei for a unit of gas.
func New(ledger chain.Ledger, chainID uint64, key keys.Key, maxFeeGwei uint64) *Sender {
	return &Sender{
		ledger:  ledger,
		key:     key,
		chainID: new(big.Int).SetUint64(chainID),
		maxFee:  new(big.Int).Mul(new(big.Int).SetUint64(maxFeeGwei), big.NewInt(params.GWei)),
		premium: par,
	}
}

// Address is the sending account.
func (s *Sender) Address() common.Address { return s.key.Address() }

// Observe must be called with each new head, and before the first Send. It returns how many of the
// account's transactions that chain includes. After a reorg, that can be fewer than before.
func (s *Sender) Observe(ctx context.Context, head chain.Header) (included uint64, err error) {
	if included, err = s.ledger.Nonce(ctx, s.key.Address(), head.Hash); err != nil {
		return 0, fmt.Errorf("read the nonce of %s: %w", s.key.Address(), err)
	}
	if s.tip == nil || head.Time >= s.tipTime+tipMaxAgeSecs {
		tip, err := s.ledger.SuggestTip(ctx)
		if err != nil && s.tip == nil {
			return 0, fmt.Errorf("ask for the going tip: %w", err)
		}
		if err == nil {
			s.tip = bigMax(tip, big.NewInt(minTipWei))
		}
		s.tipTime = head.Time
	}
	if included < s.included || included > s.next {
		s.next = included
	}
	s.head, s.included = head, included
	return included, nil
}

// Send offers a call under the next nonce. After an error the nonce is used again, though the
// transaction may yet be included.
func (s *Sender) Send(ctx context.Context, to common.Address, data []byte, gas uint64) (Sent, error) {
	return s.send(ctx, &to, data, gas)
}

// Create is Send for the creation of a contract.
func (s *Sender) Create(ctx context.Context, code []byte, gas uint64) (Sent, error) {
	return s.send(ctx, nil, code, gas)
}

// Cost is the balance that it takes to send that much gas now.
func (s *Sender) Cost(gas uint64) *big.Int {
	_, feeCap := s.fees()
	return new(big.Int).Mul(feeCap, new(big.Int).SetUint64(gas))
}

func (s *Sender) send(ctx context.Context, to *common.Address, data []byte, gas uint64) (Sent, error) {
	for attempt := 1; ; attempt++ {
		tip, feeCap := s.fees()
		tx, err := keys.SignTx(s.key, &types.DynamicFeeTx{
			ChainID: s.chainID, Nonce: s.next, GasTipCap: tip, GasFeeCap: feeCap, Gas: gas, To: to, Data: data,
		})
		if err != nil {
			return Sent{}, err
		}
		err = s.ledger.Send(ctx, tx)
		switch {
		case err == nil || chain.IsAlreadyKnown(err):
			s.next++
			return Sent{tx.Nonce(), tx.Hash()}, nil
		case chain.IsUnaffordable(err):
			// Only a success would lower the fees otherwise, so a rival who bid them up could stop us for good.
			s.premium = max(s.premium*2/3, par)
			return Sent{}, fmt.Errorf("send from %s: %w", s.key.Address(), err)
		case !chain.IsUnderpriced(err):
			return Sent{}, fmt.Errorf("send from %s: %w", s.key.Address(), err)
		case tip.Cmp(s.maxFee) == 0:
			return Sent{}, fmt.Errorf("%w, at the most that max_fee_gwei allows", err)
		}
		s.Outbid()
		if attempt == maxAttempts {
			return Sent{}, fmt.Errorf("send from %s: %w", s.key.Address(), err)
		}
	}
}

// Abandon gives up on every transaction not yet included. Those sent next will replace them.
func (s *Sender) Abandon() { s.next = s.included }

// Outbid raises the fees of later transactions by half, which is more than any node asks for a replacement.
func (s *Sender) Outbid() {
	if tip, _ := s.fees(); tip.Cmp(s.maxFee) < 0 {
		s.premium = min(s.premium*3/2, maxPremium)
	}
}

// Overtake is Outbid for a transaction that the head passed over: it starts from what that block paid, if that is
// more. Nodes suggest a tip from each block's cheapest transactions, which may have been our own all along.
func (s *Sender) Overtake(ctx context.Context) {
	offered, _ := s.fees()
	if paid, err := s.ledger.MedianTip(ctx, s.head.Number); err == nil && paid.Cmp(offered) > 0 {
		s.tip, s.tipTime, s.premium = paid, s.head.Time, par
	}
	s.Outbid()
}

// Relax lets the fees sink back toward the going rate. Call it when a transaction did its job in time.
func (s *Sender) Relax() { s.premium = max(s.premium*15/16, par) }

func (s *Sender) fees() (tip, feeCap *big.Int) {
	raise := func(price *big.Int) *big.Int {
		price = new(big.Int).Mul(price, big.NewInt(s.premium))
		return bigMin(price.Div(price, big.NewInt(par)), s.maxFee)
	}
	// Twice the base fee outlasts six full blocks.
	return raise(s.tip), raise(new(big.Int).Add(s.tip, new(big.Int).Lsh(s.head.BaseFee, 1)))
}

func bigMin(a, b *big.Int) *big.Int {
	if a.Cmp(b) < 0 {
		return a
	}
	return b
}

func bigMax(a, b *big.Int) *big.Int {
	if a.Cmp(b) > 0 {
		return a
	}
	return b
}
