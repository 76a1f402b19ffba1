package txmgr

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/tariff"
)

// ErrCannotPay marks what keeps a new transaction from being paid for. One that is pending may still be included.
var ErrCannotPay = errors.New("cannot pay for gas")

// variants is how many gas limits, a unit apart, an account tries in turn after refusals. A node may refuse one transaction
// for good, as a sequencer does with one that it has dropped, and this makes another without raising the fee.
const variants = 16

// draft is a call with its gas limit, and what the ledger shows of its cost.
type draft struct {
	Call
	head    ethrpc.Header
	market  bid
	balance *big.Int
	maxTip  *big.Int
}

// draft estimates a call at head. A revert there cannot mean that the job is done, since that head lacks its effect.
func (a *Account) draft(ctx context.Context, head ethrpc.Header, call Call) (draft, error) {
	d, from := draft{Call: call, head: head}, a.key.Address()
	d.Value = cmp.Or(d.Value, new(big.Int))
	var failure error
	err := a.ledger.Parallel(ctx,
		func(ctx context.Context) (err error) { d.market, err = a.market(ctx, head); return err },
		func(ctx context.Context) (err error) {
			d.balance, err = a.ledger.Balance(ctx, from, head.Hash)
			return err
		},
		func(ctx context.Context) error {
			if d.RunGas != 0 {
				d.Gas, failure = a.ledger.EstimateGas(ctx, ethereum.CallMsg{From: from, To: EmptyCall().To, Data: d.Data}, head.Hash)
				d.Gas = withDataCharge(d.RunGas, d.Gas, uint64(len(d.Data)), head)
			} else if d.Gas == 0 {
				message := ethereum.CallMsg{From: from, To: d.To, Data: d.Data, Value: d.Value, AccessList: d.AccessList}
				d.Gas, failure = a.ledger.EstimateGas(ctx, message, head.Hash)
				d.Gas = withMargin(d.Gas, d.SpareGas, head)
			}
			return nil
		})
	switch d.maxTip = mostTip(a.ledger, a.maxFee); {
	case err != nil:
		return d, err
	case d.balance.Cmp(d.Value) <= 0:
		return d, fmt.Errorf("%w: %s has no coin", ErrCannotPay, from)
	case ethrpc.IsRevert(failure):
		return d, Stop(failure)
	case failure == nil && head.BaseFee.Cmp(a.maxFee) >= 0:
		return d, fmt.Errorf("%w: the base fee of %s wei is more than max_fee_gwei allows", ErrCannotPay, head.BaseFee)
	}
	return d, failure
}

// withMargin adds to an estimate, but does not take one that fits a transaction over Ethereum's limit, or over a block's.
func withMargin(estimate, spare uint64, head ethrpc.Header) uint64 {
	gas := min(estimate+estimate/8+spare, max(estimate, tariff.InBlock(head)))
	if estimate <= params.MaxTxGas-variants {
		return min(gas, params.MaxTxGas-variants)
	}
	return gas
}

// withDataCharge adds to a call's RunGas, given the estimate of a transaction that only carries its bytes. A rollup such as Arbitrum
// takes that much before the call runs. An estimate within the ledger's floor may be no such charge, and takes no call over Ethereum's limit.
func withDataCharge(run, estimate, bytes uint64, head ethrpc.Header) uint64 {
	charge := estimate - min(estimate, params.TxGas+bytes*params.TxDataNonZeroGasEIP2028)
	gas, floor := run+charge+charge/8, tariff.At(head).Floor(bytes)
	if estimate <= floor+floor/32 {
		return max(run, min(gas, params.MaxTxGas-variants))
	}
	return gas
}

func (a *Account) market(ctx context.Context, head ethrpc.Header) (bid, error) {
	tip, err := a.ledger.SuggestTip(ctx)
	if err != nil {
		return bid{}, fmt.Errorf("ask for the going tip: %w", err)
	}
	return marketBid(goingTip(tip), head.BaseFee), nil
}

// offer signs a draft with a slot's nonce and sends it. It raises the fee while the nodes say "underpriced", but outbids
// a transaction that it does not know only if mayReplace.
func (a *Account) offer(ctx context.Context, s *slot, d draft, mayReplace bool, signed func(*types.Transaction) error) error {
	a.mu.Lock()
	submitter := a.submitter
	d.Gas += a.refusals % variants
	a.mu.Unlock()
	submitter.ledger = gate{a.ledger, func(tx *types.Transaction) error {
		if d.balance.Cmp(tx.Cost()) < 0 {
			return fmt.Errorf("%w: %s has %s wei, and may need %s", ErrCannotPay, a.key.Address(), d.balance, tx.Cost())
		}
		return signed(tx)
	}}
	defer func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.submitter.costLimit, a.submitter.learnedAt = submitter.costLimit, submitter.learnedAt
	}()

	unsigned := types.DynamicFeeTx{Nonce: s.nonce, To: d.To, Value: d.Value, Data: d.Data, Gas: d.Gas, AccessList: d.AccessList}
	fees := func() (tip, feeCap *big.Int) {
		return submitter.fit(d.market, s.floor, d.Gas, d.head.BaseFee, bid{d.maxTip, a.maxFee})
	}
	for attempt := 1; ; attempt++ {
		tx, err := submitter.submit(ctx, d.head, unsigned, fees)
		switch {
		case err == nil:
			s.tx, s.floor, s.isAccepted, s.at, s.isAmsterdam = tx, tx, true, momentAt(d.head), d.head.IsAmsterdam
			return nil
		case errors.Is(err, ErrCannotPay) || IsStop(err):
			s.floor = s.tx
			return err
		case !ethrpc.IsUnderpriced(err):
			if ethrpc.IsRefusal(err) {
				a.nextVariant()
			} else if tx != nil && !errors.Is(err, ErrTooMuchGas) {
				// It may be in a mempool, so it goes again as it is until a node says.
				s.tx, s.isAccepted, s.isAmsterdam = tx, false, d.head.IsAmsterdam
			}
			s.floor = s.tx // Only an offer that is taken, or underpriced, makes the next one dearer.
			return err
		case ethrpc.IsReplacementUnderpriced(err) && !mayReplace:
			s.floor = s.tx
			return err
		case tx.GasTipCapIntCmp(submitter.ceiling(d.Gas, d.maxTip)) >= 0:
			return fmt.Errorf("%w, at the most that max_fee_gwei and the node's --rpc.txfeecap allow", err)
		}
		if s.floor = raised(tx); attempt == maxAttempts {
			return err
		}
	}
}

func (a *Account) nextVariant() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.refusals++
}

// offerAgain sends a slot's transaction again as it is, in case the nodes have lost it. If they have taken it, and it offers less
// than the market asks or may be passed over for its price, a new one with a higher fee takes its place, provided the key can pay that.
func (a *Account) offerAgain(ctx context.Context, s *slot, head ethrpc.Header, wait waiting, mayReplace bool, offer func() error) error {
	if s.tx == nil || s.isOutdated(head) {
		return offer()
	}
	isOutbid := false
	var unraised error
	if s.isAccepted {
		market, err := a.market(ctx, head)
		if err != nil {
			return err
		}
		switch isOutbid = !offersEnough(s.tx, market, head.BaseFee); {
		case wait == waitsItsTurn:
		case wait == passedOver && isOverbid(s.tx, market.tip, head):
			unraised = ErrLeftOut
		default:
			if isOutbid = true; s.floor == s.tx {
				s.floor = raised(s.tx)
			}
		}
	}
	if isOutbid {
		if unraised = offer(); !errors.Is(unraised, ErrCannotPay) && !ethrpc.IsUnaffordable(unraised) {
			return unraised
		}
	}
	switch err := a.ledger.Send(ctx, s.tx); {
	case err == nil || ethrpc.IsAlreadyKnown(err):
		s.isAccepted, s.at = true, momentAt(head)
		return unraised
	case ethrpc.IsReplacementUnderpriced(err) && !mayReplace:
		return err
	case ethrpc.IsUnderpriced(err) || ethrpc.IsOverFeeCap(err):
		return offer()
	case ethrpc.IsGasTooLow(err):
		s.floor = raised(s.tx) // Its data has become dearer. No block can hold it, but it may still have its place in the mempools.
		return offer()
	case ethrpc.IsRefusal(err) && !s.isAccepted:
		s.floor = nil // No block will pass it over, and no node is known to have it.
		a.nextVariant()
		return offer()
	default:
		return err
	}
}

// Put sends a call with a nonce, in place of whatever has it, and does not wait for a block. An empty call withdraws a transaction.
func (a *Account) Put(ctx context.Context, nonce uint64, call Call) error {
	at, err := a.look(ctx, time.Now())
	if err != nil {
		return err
	}
	s := a.take(nonce)
	if s == nil {
		return fmt.Errorf("a call that is still under way has nonce %d", nonce)
	}
	defer a.release(s)
	return a.put(ctx, s, at.head, call, true)
}

// put offers a call that belongs to no job.
func (a *Account) put(ctx context.Context, s *slot, head ethrpc.Header, call Call, mayReplace bool) error {
	d, err := a.draft(ctx, head, call)
	if err != nil {
		return err
	}
	return a.offer(ctx, s, d, mayReplace, unrecorded)
}

func unrecorded(*types.Transaction) error { return nil }

// EmptyCall only uses up a nonce. It does not go to the account itself, whose EIP-7702 code might run and revert.
func EmptyCall() Call { return Call{To: new(common.Address)} }

func callOf(tx *types.Transaction) Call {
	return Call{To: tx.To(), Value: tx.Value(), Data: tx.Data(), AccessList: tx.AccessList(), Gas: tx.Gas()}
}

// gate shows each transaction to a function, which can keep it from being sent.
type gate struct {
	ethrpc.Client
	admit func(*types.Transaction) error
}

func (g gate) Send(ctx context.Context, tx *types.Transaction) error {
	if err := g.admit(tx); err != nil {
		return err
	}
	return g.Client.Send(ctx, tx)
}
