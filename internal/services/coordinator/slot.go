package coordinator

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
)

// These are in blocks. ISlot.sol explains the first two.
const (
	listedRest = 5
	turnGrace  = 2
	// contestFor is how long turns are reserved, after a rival has taken a block and left our work undone.
	contestFor = 64
)

// racesBeforeTurn is how many blocks in a row may be lost to a rival, before batches wait for a turn.
const racesBeforeTurn = 2

// ration is what the Slot lets this coordinator deliver in one block. The zero ration is that of an end without a Slot.
type ration struct {
	full     uint64 // the fewest entries of a full delivery
	rest     uint64 // the blocks until a short one is allowed
	isHolder bool
}

// noRation allows no delivery.
var noRation = ration{full: math.MaxInt64, rest: math.MaxInt64}

func (r ration) applies() bool { return r.full > 0 }

func (r ration) allows(entries uint64) bool { return entries >= r.full || r.rest == 0 || r.isHolder }

// after returns the ration of the block that follows a delivery of that many entries.
func (r ration) after(entries uint64) ration {
	if entries > 0 && entries < r.full {
		r.rest, r.isHolder = listedRest, false
	}
	r.rest -= min(r.rest, 1)
	return r
}

// slotState is the Slot at the head, for this coordinator.
type slotState struct {
	nextShortAt uint64
	holder      common.Address // of the next block
	// These are read only during a contest. turn is the first block of the last turn that it has reserved.
	turn   uint64
	listed []common.Address
}

func (s *slotState) isReserved() bool { return s.holder != common.Address{} }

// contest is a rival's attempt to waste the Slot.
type contest struct {
	until uint64 // a block
	// losses are the blocks lost to a rival's delivery since a batch last succeeded.
	losses int
	// yielded is the batch that would have gone, had another coordinator not held the next block.
	yielded *batch
	// reservation is the call of reserve, claimRoom or noteBacklog that is in flight, if any. It has no batch.
	reservation *pendingTx
}

// viewInto returns a task that calls a contract and stores the result.
func viewInto[T any](result *T, ledger ethrpc.Client, contract common.Address, at common.Hash, input []byte, unpack func([]byte) (T, error)) ethrpc.Task {
	return func(ctx context.Context) (err error) {
		*result, err = bridge.View(ctx, ledger, contract, at, input, unpack)
		return err
	}
}

// tasks returns the requests that fill in the state, which are none if there is no Slot.
func (s *slotState) tasks(ledger ethrpc.Client, slot, account common.Address, head ethrpc.Header, isContested bool) []ethrpc.Task {
	if slot == (common.Address{}) {
		return nil
	}
	tasks := []ethrpc.Task{
		viewInto(&s.nextShortAt, ledger, slot, head.Hash, bridge.Slot.PackNextShortAt(account), bridge.Slot.UnpackNextShortAt),
		viewInto(&s.holder, ledger, slot, head.Hash, bridge.Slot.PackHolderAt(head.Number+1), bridge.Slot.UnpackHolderAt),
	}
	if isContested {
		tasks = append(tasks,
			viewInto(&s.turn, ledger, slot, head.Hash, bridge.Slot.PackNextReserveAt(account), bridge.Slot.UnpackNextReserveAt),
			viewInto(&s.listed, ledger, slot, head.Hash, bridge.Slot.PackCoordinators(), bridge.Slot.UnpackCoordinators))
	}
	return tasks
}

func (r *Relayer) ration() ration {
	if !r.status.HasSlot() {
		return ration{}
	}
	// From near, it can first read the block before its turn. Planned without that, a batch repeats the last holder's.
	isAimed := r.isFarFromNode() && r.hasTurnAhead() && r.arrivalBlock()-r.slot.turn < turnGrace
	return ration{
		full: (uint64(r.status.CheckpointSize) + 1) / 2, rest: r.slot.nextShortAt - min(r.head.Number+1, r.slot.nextShortAt),
		isHolder: r.slot.holder == r.sender.Address() || isAimed,
	}
}

// arrivalBlock is the first block that a transaction could reach if it were sent now.
func (r *Relayer) arrivalBlock() uint64 {
	return r.announced + 1 + uint64(r.roundTrip()/max(r.blockTime(), time.Second))
}

func (r *Relayer) hasTurnAhead() bool { return r.slot.turn > r.head.Number }

// takesTurns reports whether this coordinator answers a rival by reserving turns.
func (r *Relayer) takesTurns() bool {
	return r.head.Number < r.contest.until && slices.Contains(r.slot.listed, r.sender.Address())
}

// awaitsTurn reports whether a batch that was sent now would only revert.
func (r *Relayer) awaitsTurn() bool {
	if r.ration().isHolder {
		return false
	}
	isOutbid := r.contest.losses >= racesBeforeTurn && r.hasTurnAhead() && r.arrivalBlock() < r.slot.turn
	return isOutbid || r.slot.isReserved()
}

// loseSlot follows a block whose one delivery was a rival's, and left our work undone.
func (r *Relayer) loseSlot() {
	r.contest.until, r.contest.losses = r.head.Number+contestFor, r.contest.losses+1
	if r.contest.losses >= racesBeforeTurn {
		r.lateNewsUntil = 0 // An early batch is wasted if the one ahead loses its race.
	}
}

// judgeHolder takes a new head. A holder that has not done the work which was left to it has wasted the block.
// One that delivers nothing wins no race either, so the rest of the turn that it forfeits is used at once.
func (r *Relayer) judgeHolder() {
	switch b := r.contest.yielded; {
	case b == nil || r.isDone(*b):
	case r.delivered > 0:
		r.loseSlot()
	default:
		r.contest.until = r.head.Number + contestFor
	}
	r.contest.yielded = nil
}

// reserve keeps a turn booked while the Slot is contested.
func (r *Relayer) reserve(ctx context.Context, now time.Time) error {
	if !r.takesTurns() || r.contest.reservation != nil || r.head.Number+1 < r.slot.turn {
		return nil
	}
	sent, err := r.sender.Send(ctx, r.status.Contracts.Slot, bridge.Slot.PackReserve(), r.emptyGas())
	if err != nil {
		return fmt.Errorf("reserve a turn: %w", err)
	}
	r.contest.reservation = &pendingTx{Sent: sent, at: moment{now, r.announced}}
	r.options.Log.Debug("reserved a turn", "tx", sent.Hash, "nonce", sent.Nonce)
	return nil
}

func (c contest) hasNonce(nonce uint64) bool {
	return c.reservation != nil && c.reservation.Nonce == nonce
}
