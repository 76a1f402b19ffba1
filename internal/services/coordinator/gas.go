package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/protocol"
)

const (
	// smallBatch is the size below which a batch's gas says more about the transaction than about each entry.
	smallBatch = 16
	// maxHeadroom bounds the gas that a batch is given beyond its expected need.
	maxHeadroom = 2_000_000
	// maxProofPerEntry is how many entries a batch may carry for each that it consumes, if it could wait for a nearer checkpoint.
	maxProofPerEntry = 16
	// These bound what a node's absurd answer can teach.
	maxExtraFixed, maxExtraPerEntry = 8_000_000, 500_000
	// gasMemory is long because anyone can alternate cheap and costly recipients, and each surprise costs a revert.
	gasMemory = time.Hour
	// distrustFor is short because mints without their prices keep up with peak, but not with much more.
	distrustFor  = time.Minute
	unlimitedGas = math.MaxUint64
)

var errWouldRevert = errors.New("the inbox would refuse the next batch")

// gasModel is what batches have been seen to need beyond their planned cost, after a repricing, an upgrade of the
// token, or a rise in a rollup's charge for data.
type gasModel struct {
	fixed, perEntry peak
	// ranOutAt is when a batch of mints last ran out of gas. Where a token forgets a holder who has nothing, recipients
	// can empty their accounts just before each batch, and refill them before each simulation.
	ranOutAt time.Time
	// forkedAt is the first block that was seen to have new prices of gas. A batch that was planned before it is bound to run out.
	forkedAt uint64
}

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
	l.extraFixed, l.extraEach = m.fixed.at(now), m.perEntry.at(now)
	l.ignoresPrices = now.Sub(m.ranOutAt) < distrustFor
	return l
}

// observe takes the gas that a batch needed. Only a need above its planned cost teaches anything.
func (m *gasModel) observe(b batch, needed uint64, now time.Time) {
	if needed <= b.cost || b.size() == 0 {
		return
	}
	needed = min(needed, 1<<40)
	excess := (needed-b.cost)*9/8 + needed/64
	if b.size() < smallBatch {
		// The part that costlier entries already explain must not be counted twice.
		m.fixed.observe(min(excess-min(b.size()*m.perEntry.at(now), excess), maxExtraFixed), now)
	} else {
		m.perEntry.observe(min(excess/b.size()+1, maxExtraPerEntry), now)
	}
}

func (r *Relayer) configuredLimits() limits {
	l := limitsOf(r.options.Route.Direction.Destination(), r.options.Limits, uint64(r.status.Threshold), r.payoutGas)
	l.blockGas, l.tariff = r.head.MaxGas, tariff.At(r.head)
	return l
}

// nextBatch returns the next batch and its gas limit, or nil if there is none.
//
// At much higher prices it keeps the batches' size and lets their gas exceed max_tx_gas, because Amsterdam and Arbitrum allow
// such transactions. It prefers a batch within the gas that the node, the chain and the account are known to allow at
// the market rate. If nothing is that small, it returns about the smallest batch there is.
func (r *Relayer) nextBatch(p planner, f forecast, now time.Time) (*batch, uint64, error) {
	configured := r.configuredLimits()
	p.limits = r.gas.apply(configured, now)
	most := configured.maxGas
	if extra := p.limits.surcharge(most / configured.gasPerEntry); extra > most/8 {
		most += extra
	}
	preferred := min(most, r.sender.MaxGas(), r.estimableGas)
	checkpointSize := uint64(r.status.CheckpointSize)
	if r.head.MaxGas > 0 { // No fee gets a larger batch included.
		preferred = min(preferred, tariff.InBlock(r.head), p.limits.room(f, checkpointSize))
	}
	gas := preferred
	if r.status.HasSlot() { // A block has no second batch, so size comes before the margin on the fee.
		gas = min(most, max(preferred, r.sender.MostGas()), r.estimableGas)
	}
	for ; ; gas = min(gas+gas/4+baseGas, most) {
		p.limits.maxGas = gas
		next, err := p.next(f)
		if next != nil && f.gasAhead > 0 && next.isFilled && next.longestProof() > max(2*checkpointSize, maxProofPerEntry*next.size()) {
			return nil, 0, nil // Its lane checkpoints have yet to arrive, and such batches would fill the next blocks with proof.
		}
		if next != nil {
			// Unused gas is not charged. The headroom lets a small batch survive a repricing, and its receipt reveal it.
			bound, headroom := next.cost+p.limits.surcharge(next.size()), 3*next.size()*(p.limits.gasPerEntry+p.limits.extraEach)
			return next, max(bound, min(bound+min(headroom, maxHeadroom), preferred, configured.maxGas)), nil
		}
		if gas == most && f.gasAhead > 0 {
			return nil, 0, nil // A nearer checkpoint may yet be signed while the batches ahead are in flight.
		}
		if err == nil || gas == most {
			return nil, 0, err
		}
	}
}

// simulate estimates a batch's gas at the head, and returns the gas limit to send it with. It returns zero if the batch
// must not go, in which case either the error says why, or the next step will plan with what has been learned.
func (r *Relayer) simulate(ctx context.Context, b batch, data []byte, gas uint64, now time.Time) (uint64, error) {
	needed, err := r.estimate(ctx, data)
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

// simulatePayouts takes the place of simulate for a batch to the Vault, if the head has spent the burst cap. The Escrow has no
// cap, and shows whether the token is paused or the backing short.
func (r *Relayer) simulatePayouts(ctx context.Context, b batch) error {
	var entries []protocol.Entry
	for lane := range b.reach {
		if w := &r.source.windows[lane]; w.cursor.Count < b.reach[lane] && b.reach[lane] <= w.end() {
			entries = append(entries, w.copyOf(max(b.from[lane], w.cursor.Count), b.reach[lane])...)
		}
	}
	_, err := r.appraiser().payouts(ctx, entries)
	if r.simulateNext = err != nil || len(entries) == 0; ethrpc.IsRevert(err) {
		return fmt.Errorf("%w: %w", errWouldRevert, bridge.Explain(err))
	}
	return err
}

func (r *Relayer) estimate(ctx context.Context, data []byte) (uint64, error) {
	call := ethereum.CallMsg{From: r.sender.Address(), To: &r.status.Contracts.Endpoint, Data: data}
	return r.destination.RPC.EstimateGas(ctx, call, r.head.Hash)
}

// isOutOfGas also recognizes the Escrow's own check, which comes before the gas runs out.
func isOutOfGas(err error) bool {
	return ethrpc.IsOutOfGas(err) || (err != nil && strings.Contains(err.Error(), "TooLittleGas"))
}

// learnGas takes the gas that a batch needed, and reports whether that raised the prices.
func (r *Relayer) learnGas(b batch, needed uint64, now time.Time) bool {
	configured := r.configuredLimits()
	before := r.gas.apply(configured, now)
	r.gas.observe(b, needed, now)
	after := r.gas.apply(configured, now)
	if after != before {
		r.options.Log.Info("batches need more gas than before", "extra_fixed", after.extraFixed, "extra_per_entry", after.extraEach)
	}
	return after != before
}

// isPermanentRevert reports whether a simulation's failure would recur in the next block. The simulation runs in the
// head block, for which the Slot has other rules. A node error says nothing about the batch.
func isPermanentRevert(err error) bool {
	return ethrpc.IsRevert(err) && !slices.ContainsFunc([]string{"AlreadyDeliveredInThisBlock", "BlockReserved", "ShortDeliveryTooSoon"},
		func(name string) bool { return strings.Contains(err.Error(), name) })
}
