package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
)

const (
	// smallBatch is the size below which a batch's gas says more about the transaction than about each entry.
	smallBatch = 16
	// maxHeadroom bounds the gas that a batch is given beyond its expected need.
	maxHeadroom = 2_000_000
	// These bound what a node's absurd answer can teach.
	maxExtraFixed, maxExtraPerEntry = 8_000_000, 500_000
	// gasMemory is long because anyone can alternate cheap and costly recipients, and each surprise costs a revert.
	gasMemory    = time.Hour
	unlimitedGas = math.MaxUint64
)

var errWouldRevert = errors.New("the inbox would refuse the next batch")

// gasModel is what batches have been seen to need beyond the configured prices, after a repricing, an upgrade of the
// token, or a rise in a rollup's charge for data.
type gasModel struct{ fixed, perEntry peak }

// peak is the highest recent value of a cost. It halves for each gasMemory in which nothing comes close to it.
type peak struct {
	gas  uint64
	seen time.Time
}

func (p peak) at(now time.Time) uint64 { return p.gas >> max(now.Sub(p.seen)/gasMemory, 0) }

func (p *peak) observe(gas uint64, now time.Time) {
	if current := p.at(now); gas >= current-current/8 {
		*p = peak{max(gas, current), now}
	}
}

// apply returns the configured limits at the learned prices.
func (m *gasModel) apply(l limits, now time.Time) limits {
	l.fixedGas += m.fixed.at(now)
	l.gasPerEntry += m.perEntry.at(now)
	return l
}

// observe takes the gas that a batch needed. Only a need above the configured bound teaches anything.
func (m *gasModel) observe(configured limits, b batch, needed uint64, now time.Time) {
	bound := configured.bound(b)
	if needed <= bound || b.size() == 0 {
		return
	}
	excess := min(needed, 1<<40)*9/8 - bound
	if b.size() < smallBatch {
		// The part that costlier entries already explain must not be counted twice.
		m.fixed.observe(min(excess-min(b.size()*m.perEntry.at(now), excess), maxExtraFixed), now)
	} else {
		m.perEntry.observe(min(excess/b.size()+1, maxExtraPerEntry), now)
	}
}

func (r *Relayer) configuredLimits() limits {
	return limitsOf(r.options.Limits, uint64(r.status.Threshold), r.payoutGas)
}

// nextBatch returns the next batch and its gas limit, or nil if there is none.
//
// At higher prices it keeps the batches' size and lets their gas exceed max_tx_gas, because Amsterdam and Arbitrum allow
// such transactions. It prefers a batch within the gas that the node, the chain and the account are known to allow at
// the market rate. If nothing is that small, it returns about the smallest batch there is.
func (r *Relayer) nextBatch(p planner, f forecast, now time.Time) (*batch, uint64, error) {
	configured := r.configuredLimits()
	p.limits = r.gas.apply(configured, now)
	most := configured.maxGas + p.limits.fixedGas - configured.fixedGas + configured.entries()*r.gas.perEntry.at(now)
	preferred := min(most, r.sender.MaxGas(), r.estimableGas)
	spareSignatures := (maxAttestations - 1) * uint64(r.status.Threshold) * signatureGas
	plan := func() (*batch, error) { return p.next(f) }
	if !p.limits.isVault {
		// The Minter takes one batch a block. So a checkpoint is cut only if it cannot be sent whole, and is not passed
		// over for smaller batches of other lanes.
		t, hard := r.nextTurns(p, f), p.limits
		hard.maxGas = min(most, r.sender.MostGas(), r.estimableGas)
		whole := hard.fixedGas + uint64(r.status.CheckpointSize)*hard.gasPerEntry
		if whole-spareSignatures > hard.maxGas {
			// Cutting goes on for a while. Otherwise a swinging fee would spend every other block on the rest of a checkpoint.
			r.cutUntil = r.head.Number + costlyBlocks
		} else if r.isFar() {
			r.cutUntil = 0
		}
		mayCut := r.head.Number < r.cutUntil && (!t.isContested || r.takesPart(hard.entries()/4*3))
		plan, preferred = func() (*batch, error) { return p.inTurn(f, t, mayCut) }, max(preferred, min(whole, most))
		if mayCut {
			preferred = hard.maxGas
		}
	}
	for gas := preferred; ; gas = min(gas+gas/4+baseGas, most) {
		p.limits.maxGas = gas
		next, err := plan()
		if gas == most && errors.Is(err, errTooLarge) {
			// With many signers, a full checkpoint may fit only beside the signatures of one attestation.
			p.limits.fixedGas -= spareSignatures
			next = p.oneLane(f, r.nextTurns(p, f))
		}
		if next != nil {
			// Unused gas is not charged. The headroom lets a small batch survive a repricing, and its receipt reveal it.
			bound := min(p.limits.bound(*next), gas)
			return next, max(bound, min(bound+min(3*next.size()*p.limits.gasPerEntry, maxHeadroom), preferred)), nil
		}
		if gas == most {
			return nil, 0, err
		}
	}
}

// simulate estimates a batch's gas at the head, and returns the gas limit to send it with. It returns zero if the batch
// must not go, in which case either the error says why, or the next step will plan with what has been learned.
func (r *Relayer) simulate(ctx context.Context, b batch, data []byte, gas uint64, now time.Time) (uint64, error) {
	call := ethereum.CallMsg{From: r.sender.Address(), To: &r.destination.Bridge, Data: data}
	needed, err := r.destination.RPC.EstimateGas(ctx, call, r.head.Hash)
	switch err = bridge.Explain(err); {
	case isOutOfGas(err) && (gas <= r.estimableGas || b.size() < smallBatch):
		r.estimableGas = min(r.estimableGas, gas) / 2
		return 0, fmt.Errorf("a batch of %d entries needs more gas than the node will estimate; trying a smaller one: %w", b.size(), err)
	case isOutOfGas(err):
		// There is no smaller batch, so only the ledger can tell. If it has already tried these entries, the price doubles.
		if r.unestimated != nil && *r.unestimated == b.from {
			if r.learnGas(b, gas/9*16, now) {
				r.unestimated = nil
				return 0, nil
			}
			return 0, fmt.Errorf("the next %d entries do not fit %d gas; lower the checkpoint size: %w", b.size(), gas, err)
		}
		r.simulateNext = false
		return gas, nil
	case isPermanentRevert(err):
		return 0, fmt.Errorf("%w: %w", errWouldRevert, err)
	case err != nil:
		r.simulateNext = !ethrpc.IsRevert(err) // A node's failure must not stop the batch, but proves nothing.
		return gas, nil
	}
	if r.estimableGas = unlimitedGas; r.learnGas(b, needed, now) && needed > gas {
		return 0, nil
	}
	if r.simulateNext = false; needed > gas {
		return needed + needed/8, nil // The prices cannot describe this batch, as when a cap stops it part of the way.
	}
	return gas, nil
}

// isOutOfGas also recognizes the Vault's own check, which comes before the gas runs out.
func isOutOfGas(err error) bool {
	return ethrpc.IsOutOfGas(err) || (err != nil && strings.Contains(err.Error(), "TooLittleGas"))
}

// learnGas takes the gas that a batch needed, and reports whether that raised the prices.
func (r *Relayer) learnGas(b batch, needed uint64, now time.Time) bool {
	configured := r.configuredLimits()
	before := r.gas.apply(configured, now)
	r.gas.observe(configured, b, needed, now)
	after := r.gas.apply(configured, now)
	if after != before {
		r.options.Log.Info("batches need more gas than before", "fixed", after.fixedGas, "per_entry", after.gasPerEntry)
	}
	return after != before
}
