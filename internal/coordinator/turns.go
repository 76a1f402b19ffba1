package coordinator

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// These are the Minter's, in blocks but for the last. IMinter.offer has its rules.
const (
	turnBlocks   = 8
	idleBlocks   = 4
	postponement = 20
	lapseBlocks  = 16
	costlyBlocks = 4
	mintGas      = 40_000
)

// atLowerFee is mintGas, discounted by the most that the base fee can fall in a block.
const atLowerFee = mintGas / 8 * 7

// margin is how many blocks late a batch may be, and still come before the end of a postponement.
const margin = 1

// offerFor is for how many blocks batches go as offers, after a rival has taken a block and left their work undone.
const offerFor = 64

// farFor is for how many blocks isFar holds, for a coordinator that is far from its node.
const farFor = 32

// transactionBytes bounds a transaction's own fields.
const transactionBytes = 200

var minter = bindings.NewMinter()

// turns is what the Minter's announcements ask of the next batch.
type turns struct {
	isContested bool
	hasTurn     [protocol.Lanes]bool
}

// nextTurns forecasts the turns in the block after those of the batches in flight. In doubt it takes a lane to be
// waiting, which only narrows the choice.
func (r *Relayer) nextTurns(p planner, f forecast) (t turns) {
	block, movedAt := r.head.Number+1, forecastOf(r.status, 0).served
	announcements := r.announcements
	postponeIfIdle := func() {
		for lane := 1; lane < protocol.Lanes && block > slices.Max(movedAt[:])+idleBlocks; lane++ {
			if known := &announcements[lane]; block >= known.From+idleBlocks && block < max(known.From, movedAt[lane])+lapseBlocks {
				known.From = block + postponement
			}
		}
	}
	postponeIfIdle()
	for _, sent := range r.pending {
		for lane := range movedAt {
			if sent.reach[lane] > sent.from[lane] {
				movedAt[lane] = block
			}
		}
		block++
	}
	isRested := func(lane int) bool { return block >= movedAt[lane]+turnBlocks }
	isOverdue := false
	for lane, known := range announcements {
		t.hasTurn[lane] = !t.isContested
		stands := block < known.Until && known.Count > f.cursors[lane] && block < max(known.From, movedAt[lane])+lapseBlocks
		hasRoom := min(f.daily[lane], f.burst[lane]) >= p.status.Limits()[lane] || (p.last(lane) > f.cursors[lane] && p.affords(f, lane))
		if isPostponed := lane > 0 && known.From > block+margin; stands && hasRoom && !isPostponed {
			t.isContested, isOverdue = true, isOverdue || isRested(lane)
		}
	}
	for lane := range t.hasTurn {
		t.hasTurn[lane] = isRested(lane) || (t.hasTurn[lane] && !isOverdue)
	}
	return t
}

// takesPart reports whether the Minter takes a part of that many entries while a lane is waiting, even if the base fee falls.
func (r *Relayer) takesPart(entries uint64) bool {
	isExcused := r.head.Number+1+uint64(len(r.pending)) < r.costlyUntil && !r.isFar()
	return (isExcused || r.costsEther(uint64(r.status.CheckpointSize)*atLowerFee)) && r.costsEther(3*entries*atLowerFee)
}

// isFar reports that a batch has lately had to be sent early. Many blocks then go unused, so peak needs whole checkpoints
// in the others, even if some have to wait for the base fee. That does not hold while the fee keeps forcing a cut,
// since the other blocks would then carry only the rest of a checkpoint.
func (r *Relayer) isFar() bool { return r.head.Number < r.farUntil && r.head.Number >= r.dearUntil }

// noteCost follows the Minter, which excuses parts for a while after a delivery at a high base fee.
func (r *Relayer) noteCost() {
	if r.costlyUntil > r.head.Number+costlyBlocks {
		r.costlyUntil = 0 // A reorg has dropped that delivery.
	}
	r.cutUntil = min(r.cutUntil, r.head.Number+costlyBlocks)
	r.farUntil = min(r.farUntil, r.head.Number+farFor)
	r.dearUntil = min(r.dearUntil, r.head.Number+costlyBlocks)
	if r.costsEther(uint64(r.status.CheckpointSize) * atLowerFee) {
		if r.head.Number > r.dearAt && r.head.Number < r.dearAt+costlyBlocks {
			r.dearUntil = r.head.Number + costlyBlocks
		}
		r.dearAt = r.head.Number
	}
	movedAt := forecastOf(r.status, 0).served
	if slices.Max(movedAt[:]) == r.head.Number && r.costsEther(uint64(r.status.CheckpointSize)*mintGas) {
		r.costlyUntil = r.head.Number + costlyBlocks
	}
}

func (r *Relayer) costsEther(gas uint64) bool {
	return new(big.Int).Mul(r.head.BaseFee, new(big.Int).SetUint64(gas)).Cmp(big.NewInt(params.Ether)) > 0
}

// inTurn is next for the Minter. It gives the block to one lane if the usual batch would be out of turn, or if
// checkpoints must be cut and there is more to deliver than fits.
func (p planner) inTurn(f forecast, t turns, mayCut bool) (*batch, error) {
	var backlog uint64
	for lane, cursor := range f.cursors {
		backlog += max(p.last(lane), cursor) - cursor
	}
	var err error
	if !mayCut || backlog <= p.limits.entries() {
		var b *batch
		if b, err = p.next(f); b == nil && !mayCut && !t.isContested {
			return nil, err
		}
		for lane, hasTurn := range t.hasTurn {
			if b != nil && hasTurn && b.reach[lane] > b.from[lane] {
				return b, nil
			}
		}
	}
	lanes, order := []int{0, 1, 2}, f.served
	order[1], order[2] = order[1]+p.handicap(f), order[2]+p.handicap(f)
	slices.SortStableFunc(lanes, func(x, y int) int { return cmp.Compare(order[x], order[y]) })
	for _, lane := range lanes {
		if !t.hasTurn[lane] || f.isStopped[lane] || p.last(lane) <= f.cursors[lane] || !p.affords(f, lane) {
			continue
		}
		if b := p.alone(f, lane, mayCut); b != nil {
			return b, nil
		}
		err = errTooLarge
	}
	return nil, err
}

// alone returns as much of one lane as fits. It is always sent as a part, which may leave the other lanes short.
func (p planner) alone(f forecast, lane int, mayCut bool) *batch {
	b := batch{from: f.cursors}
	for _, stop := range p.stops[lane] {
		wider := batch{from: f.cursors}
		if wider.ends[lane] = stop; stop.count(lane) <= f.cursors[lane] {
			continue
		}
		if !p.fitsBytes(wider) {
			break
		}
		carried := wider.size()
		for wider.part < carried && p.limits.fitsGas(carried, wider.part+1) {
			wider.part++
		}
		if wider.part <= b.part || (wider.part < carried && !mayCut) {
			break
		}
		if b = wider; p.execute(f, b).cursors[lane] < b.end(lane) {
			break // A cap stops it there.
		}
	}
	return p.finish(f, b)
}

// isOffering reports whether a batch that loses its block should tell the Minter what is waiting.
func (r *Relayer) isOffering() bool { return r.head.Number < r.offerUntil }

// hasNews reports that a rival works only through what is announced, and that more is signed. P5 has no room to wait for
// that rival to fall behind, and then for the announcement to bind.
func (r *Relayer) hasNews(p planner) bool {
	for lane, known := range r.announcements {
		if r.isOffering() && r.head.Number < known.Until && p.last(lane) > max(known.Count, r.status.Cursors[lane].Count) {
			return true
		}
	}
	return false
}

// encode returns a batch's calldata. An offer shows how far each lane could be delivered, as far as the transaction has space.
func (r *Relayer) encode(p planner, b batch) []byte {
	var newest []*attestation
	for _, stops := range p.stops {
		if r.isOffering() && len(stops) > 0 && !slices.Contains(newest, stops[len(stops)-1]) {
			newest = append(newest, stops[len(stops)-1])
		}
	}
	for ; ; newest = newest[:len(newest)-1] {
		if data := b.calldata(p.windows, newest...); len(newest) == 0 || uint64(len(data))+transactionBytes <= r.options.Limits.MaxTxBytes {
			return data
		}
	}
}
