package onward

import (
	"cmp"
	"math/big"
	"slices"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// parcelBytes is a parcel's calldata, without its transfers.
	parcelBytes = 288
	// envelopeBytes leaves room for a transaction's own fields.
	envelopeBytes = 1_000
	// maxReturns is the most transfers that one call gives back.
	maxReturns = 64
	// maxCalls bounds the calls that are simulated for one Forwarder in a step, and those of all that are sent in a round.
	maxCalls = 32

	// A standby leaves a parcel to its rival for rivalBlocks and its patience, or for rivalTime if there are no blocks.
	rivalBlocks = 2
	rivalTime   = 30 * time.Second
)

// moment is a time, with the number of heads that had been seen by then.
type moment struct {
	time  time.Time
	heads int
}

// outlook is what a plan depends on, besides the parcels.
type outlook struct {
	moment
	head     ethrpc.Header
	maxBytes uint64
	wants    func(protocol.Parcel) bool
	isActive bool
	patience time.Duration
}

// call forwards some parcels to one ledger, or gives back some transfers of one parcel.
type call struct {
	from    *shelf
	parcels []*parcel
	back    *big.Int // nil to forward
}

func (c call) kind() string {
	if c.back != nil {
		return "give_back"
	}
	return "forward"
}

func (c call) chainID() uint64 { return c.parcels[0].ChainID }

// size counts the transfers that it should move.
func (c call) size() (transfers int) {
	if c.back != nil {
		return len(setBits(c.back))
	}
	for _, p := range c.parcels {
		transfers += len(setBits(p.waiting))
	}
	return transfers
}

func (c call) data() []byte {
	if c.back != nil {
		return bridge.PackGiveBack(c.parcels[0].Parcel, c.back)
	}
	parcels := make([]protocol.Parcel, len(c.parcels))
	for i, p := range c.parcels {
		parcels[i] = p.Parcel
	}
	return bridge.PackForward(c.chainID(), parcels)
}

// halves splits a call, unless it has one parcel to forward or one transfer to give back.
func (c call) halves() (first, second call, canSplit bool) {
	if c.back == nil {
		half := len(c.parcels) / 2
		return call{from: c.from, parcels: c.parcels[:half]}, call{from: c.from, parcels: c.parcels[half:]}, half > 0
	}
	low := lowest(c.back, c.size()/2)
	return call{c.from, c.parcels, low}, call{c.from, c.parcels, new(big.Int).AndNot(c.back, low)}, low.Sign() > 0
}

func (p *parcel) size() uint64 { return parcelBytes + uint64(len(p.Transfers))*protocol.OnwardSize }

func (p *parcel) isLate(head ethrpc.Header) bool { return head.Time > p.ForwardBy }

// due returns the transfers of a parcel for which there is a call to make.
func (s *shelf) due(p *parcel, head ethrpc.Header, now time.Time) *big.Int {
	switch {
	case p.isLate(head):
		return p.refused.spare(p.waiting, now)
	case head.Time == p.ForwardBy, now.Before(s.closed[p.ChainID].until), now.Before(p.held.until): // In the first case, the next block is too late.
		return new(big.Int)
	default:
		return p.waiting
	}
}

// spare returns those of some transfers that are not set back.
func (s setback) spare(transfers *big.Int, now time.Time) *big.Int {
	if !now.Before(s.until) {
		return transfers
	}
	return new(big.Int).AndNot(transfers, s.transfers)
}

// sort puts the most urgent parcels first. Those for ledgers that may have no route are last, since anyone can burn to any number of them.
func (s *shelf) sort(parcels []*parcel, head ethrpc.Header) {
	rank := func(p *parcel) int {
		switch {
		case p.isLate(head):
			return 1
		case slices.Contains(s.destinations, p.ChainID):
			return 0
		}
		return 2
	}
	slices.SortStableFunc(parcels, func(a, b *parcel) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.ForwardBy, b.ForwardBy))
	})
}

// plan returns the calls to try, most urgent first, and notes when each parcel became due. It does no I/O.
func (s *shelf) plan(o outlook) []call {
	var due []*parcel
	isOurs := o.isActive
	for _, p := range s.parcels {
		if s.due(p, o.head, o.time).Sign() == 0 || (o.wants != nil && !o.wants(p.Parcel)) {
			p.dueSince = moment{}
		} else if p.dueSince = cmp.Or(p.dueSince, o.moment); !p.isStale {
			due, isOurs = append(due, p), isOurs || o.hasWaited(p.dueSince)
		}
	}
	if !isOurs {
		return nil
	}
	s.sort(due, o.head)

	type filling struct {
		call  int
		bytes uint64
	}
	var calls []call
	open, room := map[uint64]*filling{}, o.maxBytes-min(envelopeBytes, o.maxBytes)
	for _, p := range due {
		switch last := open[p.ChainID]; {
		case !p.isLate(o.head) && last != nil && last.bytes+p.size() <= room:
			calls[last.call].parcels, last.bytes = append(calls[last.call].parcels, p), last.bytes+p.size()
		case len(calls) == maxCalls:
		case p.isLate(o.head):
			calls = append(calls, call{s, []*parcel{p}, lowest(s.due(p, o.head, o.time), maxReturns)})
		default:
			open[p.ChainID] = &filling{len(calls), p.size()}
			calls = append(calls, call{from: s, parcels: []*parcel{p}})
		}
	}
	return calls
}

func (o outlook) hasWaited(since moment) bool {
	waited := o.time.Sub(since.time)
	return waited >= o.patience && (o.heads >= since.heads+rivalBlocks || waited >= rivalTime)
}

func setBits(mask *big.Int) (bits []int) {
	for i := range mask.BitLen() {
		if mask.Bit(i) == 1 {
			bits = append(bits, i)
		}
	}
	return bits
}

// lowest returns a mask of at most so many of another's bits.
func lowest(mask *big.Int, most int) *big.Int {
	if bits := setBits(mask); len(bits) > most {
		return new(big.Int).And(mask, ones(bits[most]))
	}
	return mask
}
