package coordinator

import (
	"math/big"
	"slices"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// crowd is what the Vault's full blocks have shown: the tip that it takes to come first, and what that is worth.
type crowd struct {
	// median is the head's median tip, or nil if the head had room.
	median *big.Int
	// Before the block expectedUntil, every head counts as full. See expectCrowd.
	expectedUntil uint64
	// tip, unless nil, comes before the traffic that last kept releases out. A bump wears off with one block's batches, so
	// without it every other block would be lost. It lasts while blocks stay full, but not beyond the block tipUntil.
	tip      *big.Int
	tipUntil uint64
	// capacity is the most entries that a block has delivered since ours came first in one and did not all fit. It is
	// believed before the block capacityUntil, unless a block uses far more than that one's capacityGas.
	capacity, capacityGas, capacityUntil uint64
	// isConfirmed means that blocks were already taken to be too small before that one.
	isConfirmed bool
	// delivered is by each of the last two heads.
	delivered [2]uint64
}

// observe takes a new head, and its tips if it counts as full. The tip can only fall here, to just above the dearest tenth of
// the block that paid less. A tenth that mayBeOurs or a twin's says nothing of the crowd, even if the limits on fees have kept it
// below the tip. A block with no other hides what the crowd offers, so after some of those the node's suggestion must do.
func (c *crowd) observe(head ethrpc.Header, tips ethrpc.Tips, mayBeOurs func(*big.Int) bool, delivered uint64) {
	if head.Gas/4*3 > c.capacityGas {
		c.capacityUntil = 0
	}
	c.median, c.capacity, c.delivered = tips.Median(), max(c.capacity, delivered), [2]uint64{c.delivered[1], delivered}
	if c.median == nil || c.tip == nil {
		c.tip = nil
		return
	}
	for _, paid := range slices.Backward(tips.Deciles[:]) {
		if paid.Cmp(c.tip) < 0 && !mayBeOurs(paid) {
			if c.tipUntil = head.Number + crowding; above(paid).Cmp(c.tip) < 0 {
				c.tip = above(paid)
			}
			return
		}
	}
	if head.Number >= c.tipUntil {
		c.tip = nil
	}
}

// measure takes a full head in which our batches came first, and did not all fit.
func (c *crowd) measure(head ethrpc.Header, delivered uint64, wasTooSmall bool) {
	c.capacity, c.capacityGas, c.capacityUntil, c.isConfirmed = delivered, head.Gas, head.Number+probation, wasTooSmall
}

func above(tip *big.Int) *big.Int { return new(big.Int).Add(tip, new(big.Int).Rsh(tip, 3)) }

// stayAboveCrowd follows a head that left releases waiting. If it was full, later batches offer more than its median tip.
func (r *Relayer) stayAboveCrowd() {
	if r.crowd.median != nil {
		r.crowd.tip, r.crowd.tipUntil = above(r.crowd.median), r.head.Number+crowding
		r.sender.StayAbove(r.crowd.tip)
	}
}

// areBlocksTooSmall reports whether the traffic has been seen not to fit, even with our batches first.
func (r *Relayer) areBlocksTooSmall() bool {
	return r.head.Number < r.crowd.capacityUntil && r.crowd.capacity < slices.Max(r.arrivals[:])
}

// isOutbiddingFutile reports whether blocks are too small, and already deliver much of what they would with ours first.
// Either of two blocks will do, because one that twins share can be mostly copies.
func (r *Relayer) isOutbiddingFutile() bool {
	return r.areBlocksTooSmall() && 2*slices.Max(r.crowd.delivered[:]) >= r.crowd.capacity
}

// extraBumps follows a head that outbid all of our batches. P5 has room to lose only one block, and the tip that took this
// one may still be rising. So the bump grows with each that has failed, and starts higher if next to nothing was delivered.
func (r *Relayer) extraBumps() int {
	switch {
	case r.crowd.median == nil || r.areBlocksTooSmall():
		return 0
	case r.delivered <= slices.Min(r.arrivals[:])/8:
		return r.misses + 1
	}
	return r.misses
}

// isHeldBelowCrowd reports whether the node's fee cap keeps a batch from paying more than a full head's median tip. Smaller ones can.
func (r *Relayer) isHeldBelowCrowd(tx pendingTx) bool {
	return r.crowd.median != nil && tx.gas > r.sender.MaxGas() && r.sender.IsCappedAt(r.crowd.median, tx.gas)
}
