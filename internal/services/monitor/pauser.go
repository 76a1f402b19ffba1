package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/keys"
)

const (
	// FallbackPauseGas is the pause's gas limit when no node has given a usable estimate. Unused gas is not charged.
	FallbackPauseGas = tariff.Pause
	// maxPauseGas bounds an estimate, so that a node's absurd answer does not make the pause too large for a block.
	maxPauseGas = params.MaxTxGas / 2

	resendEvery = time.Second
	// optionalWait is how long a pause waits for what it can do without: an estimate, the balance, and a nudge's nonce.
	optionalWait = 2 * time.Second
	// bumpFactor is large because each block that a thief keeps the pause out of costs more than any fee.
	bumpFactor = 4
	// maxRefusals is how many successively lower fees one attempt tries. Ten go from the default tip to below 0.1 gwei.
	maxRefusals = 10
	// maxBackoff bounds how often the gas limit and the wait are doubled after pauses that failed on the ledger.
	maxBackoff = 6

	// quietFor is how long a head may stand, beyond a block time, before the ledger is taken for idle.
	quietFor = 3 * time.Second

	inspectEvery   = 30 * time.Second
	pausesToAfford = 20
)

// pauser gets a pause into one ledger. Unlike a coordinator, it ignores the market fee, and is limited only by the key's
// balance and by what the node accepts.
//
// SECURITY: the pauser always uses the nonce of the head at which it saw the bridge running. If that head is stale and a
// pause has been included since, the ledger rejects this one. The pause also names that head's last resume, and reverts if
// there has been a later one. So a lagging node cannot undo the admin's resume, whoever made the pause that it ended.
type pauser struct {
	follower  *follower
	key       keys.Key
	submitter *txmgr.Submitter
	opening   *big.Int // the first bid's tip
	bidding
	underWay []*lateBid // oldest first, and all made from the present bidding
	nudgedAt time.Time
	nudger   *txmgr.Submitter // Only the errand of a nudge uses it.

	// These fields hold the results of the last inspect.
	balance     *big.Int
	gas         uint64
	inspectedAt time.Time
	inspectErr  error
}

// bidding is the state of one attempt to pause. It is zero while no pause is wanted.
type bidding struct {
	nonce  uint64
	sent   bool     // a pause was sent with this nonce, whatever the reply was
	tip    *big.Int // of the last pause that the node accepted with this nonce, or nil
	bidAt  time.Time
	nextAt time.Time // when to send again, if no block calls for a fee bump before then
	// failures counts the nonces that were used up while the bridge went on running.
	failures uint
}

// lateBid is a bid on a copy of the pauser, so that it can outlast its step.
type lateBid struct {
	next   pauser
	err    error
	ended  func() bool // Until then the fields above are the bidder's.
	cancel context.CancelFunc
}

func newPauser(follower *follower, key keys.Key, tipGwei uint64) *pauser {
	return &pauser{
		follower: follower, key: key, submitter: txmgr.NewSubmitter(follower.RPC, follower.ChainID, key), opening: gwei(tipGwei), gas: FallbackPauseGas,
		nudger: txmgr.NewSubmitter(follower.RPC, follower.ChainID, key),
	}
}

// reset forgets the current attempt to pause.
func (p *pauser) reset() {
	p.bidding = bidding{}
	p.cancelBids()
}

func (p *pauser) cancelBids() {
	for _, b := range p.underWay {
		b.cancel()
	}
	p.underWay = nil
}

// submit sends the pause, and sends it again every second, because a node may lose its mempool.
// SECURITY: a request that hangs must hold up neither the next bid nor the other ledger's. It is not cut short either, since the
// node may be that slow to answer any.
func (p *pauser) submit(ctx context.Context, errands *errands, now time.Time) error {
	err := p.collect()
	head := p.follower.head
	passedOver := p.tip != nil && blockOf(head).Time.After(p.bidAt)
	if isFirst := len(p.underWay) == 0; (isFirst && passedOver) || !now.Before(p.nextAt) {
		p.nextAt = now.Add(resendEvery)
		b := &lateBid{next: *p}
		b.next.follower, b.next.submitter = new(*p.follower), new(*p.submitter)
		if passedOver || p.tip == nil {
			b.next.bidAt = now
		}
		var wait time.Duration
		if isFirst {
			wait = resendEvery
		}
		ctx, b.cancel = context.WithCancel(ctx)
		b.ended = errands.awaitAtMost(wait, func() { b.err = b.next.bid(ctx, head, now, passedOver) })
		p.underWay = append(p.underWay, b)
		err = cmp.Or(err, p.collect())
	}
	if err != nil {
		return fmt.Errorf("pause the %s: %w", p.follower.side.Contract(), err)
	}
	return nil
}

// collect goes on from the first bid that the node has taken, or else from the oldest once that has failed.
func (p *pauser) collect() error {
	i := slices.IndexFunc(p.underWay, func(b *lateBid) bool { return b.ended() && b.err == nil })
	if i < 0 && (len(p.underWay) == 0 || !p.underWay[0].ended()) {
		return nil
	}
	b := p.underWay[max(i, 0)]
	p.cancelBids()
	p.bidding, p.submitter, p.gas, p.balance = b.next.bidding, b.next.submitter, b.next.gas, cmp.Or(b.next.balance, p.balance)
	return b.err
}

// bid sends the pause once. A fee bump starts from the last bid that the node took, so an outage does not compound fees.
func (p *pauser) bid(ctx context.Context, head ethrpc.Header, now time.Time, bump bool) error {
	var nonce uint64
	var balance *big.Int
	var estimateErr, balanceErr error
	optional, cancel := context.WithTimeout(ctx, optionalWait)
	defer cancel()
	err := p.follower.RPC.Parallel(ctx,
		func(ctx context.Context) (err error) {
			nonce, err = p.follower.RPC.Nonce(ctx, p.key.Address(), head.Hash)
			return err
		},
		func(context.Context) error { estimateErr = p.estimate(optional, head.Hash); return nil },
		func(context.Context) error {
			balance, balanceErr = p.follower.RPC.Balance(optional, p.key.Address(), head.Hash)
			return nil
		})
	if err != nil {
		return err
	}
	if p.sent && nonce > p.nonce && nonce != p.follower.bookmark.Nudged {
		// The pause was included and did not hold, though its simulation passed. Running out of gas is the likely
		// cause. Each retry has twice the gas at a quarter of the tip, so all retries together tip no more than the opening bid.
		p.bidding = bidding{bidAt: now, nextAt: p.nextAt, failures: p.failures + 1}
		if p.failures > 1 {
			p.nextAt = now.Add(resendEvery << min(p.failures, maxBackoff))
			return fmt.Errorf("%d pauses were included without pausing it; pause it as the admin", p.failures)
		}
	}
	p.nonce = nonce

	// SECURITY: a pause that would revert is never sent, or a dismissed monitor would spend its balance on them.
	// Any other failure to estimate or to read the balance is no reason to hold the pause back.
	if ethrpc.IsRevert(estimateErr) {
		p.tip = nil
		return fmt.Errorf("it would revert, so it was not sent: %w", bridge.Explain(estimateErr))
	}
	gas := min(p.gas<<min(p.failures, maxBackoff), maxPauseGas)
	var affordable *big.Int
	if balanceErr == nil {
		p.balance, affordable = balance, new(big.Int).Div(balance, new(big.Int).SetUint64(gas))
	}

	tip := new(big.Int).Rsh(p.opening, 2*p.failures)
	if p.tip != nil && p.tip.Sign() > 0 {
		if tip = p.tip; bump {
			tip = new(big.Int).Mul(tip, big.NewInt(bumpFactor))
		}
	}
	p.sent = true
	for refusals := 1; ; refusals++ {
		feeCap := new(big.Int).Add(tip, new(big.Int).Lsh(head.BaseFee, 1))
		if affordable != nil && affordable.Cmp(feeCap) < 0 {
			if feeCap = affordable; affordable.Cmp(head.BaseFee) <= 0 {
				return fmt.Errorf("%s has %s wei, which does not cover the base fee; send it more", p.key.Address(), p.balance)
			}
		}
		pause := types.DynamicFeeTx{
			Nonce: nonce, GasTipCap: tip, GasFeeCap: feeCap, Gas: gas, To: new(p.follower.status.Contracts.Endpoint),
			Data: bridge.Endpoint.PackPauseUnlessResumed(p.follower.state.ResumedAt),
		}
		offered, err := p.submitter.Submit(ctx, head, pause)
		// SECURITY: a nudge may have used this nonce in a block that the node has yet to show.
		if pause.Nonce++; p.follower.bookmark.Nudged == pause.Nonce {
			if second, secondErr := p.submitter.Submit(ctx, head, pause); err != nil && secondErr == nil {
				offered, err = second, nil
			}
		}
		switch {
		case err == nil || ethrpc.IsUnderpriced(err): // An earlier pause is in the mempool, or the next fee bump will succeed.
			p.tip = offered.GasTipCap()
			return nil
		case !ethrpc.IsRefusal(err) || refusals == maxRefusals:
			return err
		}
		// Nodes describe their fee limits in too many ways to parse them all, and a low fee is better than no pause.
		tip = new(big.Int).Div(offered.GasTipCap(), big.NewInt(bumpFactor))
	}
}

// nudge sends the key's own account nothing, so that a ledger which makes no empty blocks makes one.
// It reads the nonce at once, because a pause has to know of it.
func (p *pauser) nudge(ctx context.Context, now time.Time) errand {
	if now.Sub(p.nudgedAt) < quietFor {
		return nil
	}
	p.nudgedAt = now
	head, self, gas := p.follower.head, p.key.Address(), p.gas
	ctx, cancel := context.WithTimeout(ctx, optionalWait)
	defer cancel()
	// A node that lags makes this needless and gets it refused, and the blind alert covers a ledger that stays still.
	nonce, err := p.follower.RPC.Nonce(ctx, self, head.Hash)
	if err != nil {
		return nil
	}
	p.follower.bookmark.Nudged = nonce + 1
	return func(ctx context.Context) func(time.Time) {
		_, _ = p.nudger.Submit(ctx, head, types.DynamicFeeTx{
			Nonce: nonce, GasTipCap: gwei(1), GasFeeCap: new(big.Int).Add(gwei(1), new(big.Int).Lsh(head.BaseFee, 1)), Gas: gas, To: &self,
		})
		return func(time.Time) {}
	}
}

// estimate updates the gas limit. After an error the previous limit is kept.
func (p *pauser) estimate(ctx context.Context, at common.Hash) error {
	gas, err := pauseGas(ctx, p.follower.RPC, p.follower.status.Contracts.Endpoint, p.key.Address(), at)
	p.gas = cmp.Or(gas, p.gas)
	return err
}

// inspect checks the key's balance and the pause's gas, so that a problem is reported before a pause is needed.
func (p *pauser) inspect(now time.Time) errand {
	if now.Sub(p.inspectedAt) < inspectEvery {
		return nil
	}
	node, end, at := p.follower.RPC, p.follower.status.Contracts.Endpoint, p.follower.head.Hash
	return func(ctx context.Context) func(time.Time) {
		var balance *big.Int
		var gas uint64
		err := node.Parallel(ctx,
			func(ctx context.Context) (err error) {
				balance, err = node.Balance(ctx, p.key.Address(), at)
				return err
			},
			func(ctx context.Context) error {
				gas, _ = pauseGas(ctx, node, end, p.key.Address(), at) // The pause can do without an estimate, and not_authorized explains a revert.
				return nil
			})
		return func(now time.Time) {
			if p.gas, p.inspectErr = cmp.Or(gas, p.gas), err; err == nil {
				p.balance, p.inspectedAt = balance, now
			}
		}
	}
}

// PauseGas simulates a pause of the end in service from that account, and returns a gas limit for it. The cost depends on
// the chain: forks reprice storage, and some rollups charge for their data in gas. The margin is small because a node's fee cap and
// the key's balance are both divided by the limit.
func PauseGas(ctx context.Context, contract bridge.Bridge, from common.Address, at common.Hash) (uint64, error) {
	status, err := contract.Status(ctx, at)
	if err != nil {
		return 0, err
	}
	return pauseGas(ctx, contract.RPC, status.Contracts.Endpoint, from, at)
}

func pauseGas(ctx context.Context, node ethrpc.Client, end, from common.Address, at common.Hash) (uint64, error) {
	call := ethereum.CallMsg{From: from, To: &end, Data: bridge.Endpoint.PackPauseUnlessResumed(math.MaxUint64)}
	gas, err := node.EstimateGas(ctx, call, at)
	if err != nil {
		// Estimation has failures of its own, so a plain call decides whether the pause reverts.
		_, callErr := node.Call(ctx, call, at)
		switch {
		case ethrpc.IsRevert(callErr):
			err = callErr
		case callErr == nil && ethrpc.IsRevert(err):
			err = errors.New("the node cannot estimate the pause, though it can run it")
		}
		return 0, err
	}
	if gas < params.TxGas/2 || gas > maxPauseGas {
		return 0, fmt.Errorf("the node's estimate of %d gas is not plausible", gas)
	}
	return gas + gas/4, nil
}

// WantedPrice is the gas price that the pause key should be able to pay. It is twenty times the first offer, which covers
// two fee bumps and another pause.
func (l LedgerConfig) WantedPrice(baseFee *big.Int) *big.Int {
	price := gwei(l.PauseTipGwei)
	return price.Mul(price.Add(price, baseFee), big.NewInt(pausesToAfford))
}

// WantedBalance is what the pause key should hold, for a pause with that gas limit.
func (l LedgerConfig) WantedBalance(baseFee *big.Int, gas uint64) *big.Int {
	return new(big.Int).Mul(l.WantedPrice(baseFee), new(big.Int).SetUint64(gas))
}

func gwei(n uint64) *big.Int {
	return new(big.Int).Mul(new(big.Int).SetUint64(n), big.NewInt(params.GWei))
}
