package sim

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// plan is what a coordinator knew when it sent a batch.
type plan struct {
	// isMisled means that a node had garbled its answers to the process, so that nothing is known of the plan.
	isMisled bool
	// view is the last head whose state it had read.
	view *block
	// ahead are its own batches that were to run first, in nonce order.
	ahead []*transaction
	// isDistant means that its requests have been taking time, and unsimulated that its node failed a simulation at view.
	isDistant, unsimulated bool
	// lostReply means that the node answered the batch's last sending with an error, though it may have taken it.
	lostReply bool
	// final is how many entries had become final.
	final uint64
	// isByClock means that it had reason to distrust its news, that its last eight heads were evenly spaced, and that a block was
	// overdue for each batch ahead.
	isByClock   bool
	process     int // counts its restarts
	reassuredAt int // as in node
}

// changes are the differences between a batch's plan and the chain in which the batch ran.
type changes struct {
	// planned and found are the inbox just before the batch: as the plan implied, and as it really was.
	planned, found *bridge.Status
	// reorged means that the plan's view is no longer on the chain.
	reorged bool
	// overtaken means that a delivery outside the plan succeeded first.
	overtaken bool
	// outclaimed means that a claim outside the plan succeeded first: for the same lane, if this is a claim too.
	outclaimed bool
	// pipelineBroken means that a batch ahead in the plan reverted or was replaced. Its revert is judged on its own.
	pipelineBroken bool
	// doomed means that the batch depended on one ahead that could no longer succeed at the plan's view.
	doomed bool
	// undermined means that a forgery or too deep a reorg may have put a cursor on another history.
	undermined bool
	// slotTaken means that a delivery succeeded earlier in the same block.
	slotTaken bool
	// tokenPaused is about the dollar token, when the batch ran. warned means that the coordinator had already seen
	// that pause revert one of its batches.
	tokenPaused, warned bool
	// isLate means that the batch ran in another block than the one for which it was planned.
	isLate bool
	// hadTurn means that the batch was planned for a turn that its coordinator had reserved.
	hadTurn bool
	// sentEarly means that a distant coordinator did not wait to see the batch ahead included.
	sentEarly bool
	// sentByClock means that any coordinator did so, as plan.isByClock allows, behind a batch that had left a backlog.
	sentByClock bool
	// delay is how much later than planned the batch's block was stamped, in seconds.
	delay int64
	// revived means that a reorg moved the batch to before the deadline of a deposit that had expired when it was planned.
	revived bool
	// claimed is the lane of a claim. cameTooLate means that the claim would have succeeded where it ran, at the planned time.
	claimed     int
	cameTooLate bool
}

// checkRevert accepts an honest coordinator's reverted batch only if the batch was right for what the coordinator
// had been shown, and the chain shows an event since then that causes exactly this error.
func (o *oracle) checkRevert(l *ledger, in *block, r receipt) {
	p, name := o.plans[r.tx.hash], errorName(r.Err)
	c := l.changesSince(p, in, r.tx)

	// A coordinator plans for the caps' room in the next block, whose time it estimates from the last blocks.
	var err error
	for _, blockTime := range l.likelyBlockTimes(p.view) {
		planned, aheadFailed, failure := l.rehearse(p, r.tx, blockTime)
		if c.planned == nil || failure == nil {
			c.planned, c.doomed, err = l.statusAt(planned), aheadFailed && failure != nil, failure
			c.delay, c.isLate = int64(in.Time-planned.Time), in.Number != planned.Number
		}
		if failure == nil {
			break
		}
	}
	c.undermined, c.sentEarly = o.undermined, p.isDistant && len(p.ahead) > 0
	c.sentByClock = p.isByClock && c.planned.Consumed().Total() < o.plans[p.ahead[len(p.ahead)-1].hash].final
	c.revived = c.reorged && l.anyExpired(c.found, in.Time, uint64(int64(in.Time)-c.delay))
	if r.tx.isClaim() {
		// The caps cannot be read at a time before their last spending, so all of the block runs at the planned time.
		before := l.replayUpTo(r.tx, in, max(uint64(int64(in.Time)-c.delay), l.blocks[in.Parent].Time))
		c.claimed, c.cameTooLate = r.tx.claimedLane(), c.delay > 0 && l.apply(before.Header, before.state, r.tx).Err == nil
	}
	c.warned = c.tokenPaused && !p.unsimulated && o.hasSeenTokenPause(l, p, r.tx.from)
	// A batch in flight may be doomed by something that happened after it was sent, and take those behind it along.
	// Nor can the Slot say who will hold the blocks after the next.
	if err != nil && !c.doomed && !l.isUnderfunded(err) && (c.haste() == "" || errorName(err) != "BlockReserved") {
		o.w.fail(badBatch, "%s block %d: %v, and it was already wrong at block %d, for which it was planned: %v",
			l.Side, in.Number, bridge.Explain(r.Err), p.view.Number, bridge.Explain(err))
	}
	cause := c.causeOf(name)
	// Nothing races a lone coordinator on a quiet ledger, unless it is so far away that its own batches meet in a block.
	if cause == "" || (o.undisturbed && !p.isDistant) {
		o.w.fail(badBatch, "%s block %d: %v, and nothing since block %d, for which it was planned, explains that",
			l.Side, in.Number, bridge.Explain(r.Err), p.view.Number)
	}
	// A block's time may surprise a coordinator, but it must not make the same mistake in block after block.
	if cause == earlyBlock && !slices.Contains(l.mistimed, in) {
		if l.mistimed = append(l.mistimed, in); len(l.mistimed) > 2 {
			o.w.fail(badBatch, "%s block %d: %v, the third block with no delivery between that %s has spoiled", l.Side, in.Number, bridge.Explain(r.Err), cause)
		}
	}
	o.w.reached("batch reverted: " + name + ", after " + cause)
}

// noteLateBatch takes a transaction that has delivered. A batch of mints that lands in the second block after its view suggests
// that the news is late. The manual then lets that process send by the clock for 600 blocks, since no program can tell a block
// that is late from one of which it has yet to hear.
func (o *oracle) noteLateBatch(l *ledger, in *block, tx *transaction) {
	const blocks = 600
	if p := o.plans[tx.hash]; l.Side == protocol.Brindle && p.view != nil && in.Number == p.view.Number+2 {
		if c := o.coordinatorOf(tx); c.starts == p.process {
			c.byClockUntil = in.Number + blocks
		}
	}
}

// noteLostReply takes a transaction of which its sender cannot know whether the node has it.
func (o *oracle) noteLostReply(tx *transaction) {
	if p, isPlanned := o.plans[tx.hash]; isPlanned {
		p.lostReply = true
		o.plans[tx.hash] = p
	}
}

// isOverdue reports whether a plan has one to three batches ahead, and the block for the last of them is overdue by a quarter of a block time.
func (l *ledger) isOverdue(p plan) bool {
	blockTime := time.Duration(l.blockTicks) * time.Second
	age := l.w.now.Add(l.clockError).Sub(time.Unix(int64(p.view.Time), 0))
	return len(p.ahead) > 0 && len(p.ahead) < 4 && age >= time.Duration(len(p.ahead))*blockTime+blockTime/4
}

// isUnderfunded reports whether a batch lacked gas on a ledger whose prices have changed.
func (l *ledger) isUnderfunded(err error) bool {
	return l.repriced && (ethrpc.IsOutOfGas(err) || errorName(err) == "TooLittleGas")
}

// anyExpired reports whether the next deposit of some lane expired between two times.
func (l *ledger) anyExpired(inbox *bridge.Status, from, to uint64) bool {
	for lane, items := range l.other().head().books.outbox {
		waiting := items[min(int(inbox.Cursors[lane].Count)+1, len(items)):]
		for _, it := range waiting[:min(1, len(waiting))] {
			if isExpired(it.Entry, to) && !isExpired(it.Entry, from) {
				return true
			}
		}
	}
	return false
}

// likelyBlockTimes returns the ledger's usual block time, and those of the blocks just before view.
func (l *ledger) likelyBlockTimes(view *block) []uint64 {
	times := []uint64{uint64(l.blockTicks)}
	for b := view; b.Number > 0 && len(times) < 3; b = l.blocks[b.Parent] {
		times = append(times, b.Time-l.blocks[b.Parent].Time)
	}
	return append(times, 0) // A coordinator that has just started may have no estimate.
}

// hasSeenTokenPause reports whether the dollar token's pause at a plan's view had already reverted a batch of the same
// process. From then on the coordinator must simulate each batch, and so pays for no more. A reorg or a lagging node
// can show it the token unpaused in between, which makes the pause news again.
func (o *oracle) hasSeenTokenPause(l *ledger, p plan, sender common.Address) bool {
	for b := p.view; b.serial >= p.reassuredAt && l.isTokenPaused(b); b = l.blocks[b.Parent] {
		for _, r := range slices.Backward(b.receipts) {
			if r.tx.to == l.Token {
				return false
			}
			if r.tx.from == sender && r.Err != nil && o.plans[r.tx.hash].process == p.process && errorName(r.Err) == "EscrowCannotPay" {
				return true
			}
		}
	}
	return false
}

const earlyBlock = "an early block"

// causeOf names the change that explains a contract error, or returns "" if none does.
func (c changes) causeOf(errorName string) string {
	var behind, beyond, lessRoom, forked bool
	for lane := range protocol.Lanes {
		planned, found := c.planned.Cursors[lane], c.found.Cursors[lane]
		behind, beyond = behind || found.Count < planned.Count, beyond || found.Count > planned.Count
		forked = forked || found.Hash != planned.Hash
		lessRoom = lessRoom || c.found.Room(lane) < c.planned.Room(lane) || c.found.Allowance.BurstRoom[lane] < c.planned.Allowance.BurstRoom[lane]
	}
	// In a claim's last hour, only its own lane has room.
	isExclusive := func(s *bridge.Status) bool {
		room := slices.Sorted(slices.Values(s.Allowance.DailyRoom[:]))
		return room[1] == 0 && room[2] != 0
	}
	lastHourBegan := c.delay > 0 && isExclusive(c.found) && !isExclusive(c.planned)
	newEpoch := c.found.Epoch != c.planned.Epoch

	// The rehearsal of a doomed batch also fell short, so its cursors are no measure of what the batch assumed.
	behind = behind || (c.doomed && c.pipelineBroken)
	// It can also overshoot, since the limits ahead count from wherever a rival has left the cursor.
	isOutrun := c.doomed && c.overtaken

	switch errorName {
	case "BridgePaused":
		return when(c.found.Paused && !c.planned.Paused, "a pause")
	case "EscrowCannotPay":
		return when(c.tokenPaused && !c.warned, "a pause of the token")
	case "NotASigner":
		return when(newEpoch || !slices.Equal(c.found.Signers, c.planned.Signers), "a change of epoch or signers")
	case "SignersNotAscending": // A signature for another epoch recovers to an arbitrary address.
		return when(newEpoch, "a change of epoch")
	case "AlreadyDeliveredInThisBlock":
		return when(c.slotTaken, cmp.Or(c.race(), c.haste()))
	case "BlockReserved":
		return cmp.Or(c.race(), when(c.isLate, "a late block"), c.haste())
	case "ReservedTooSoon":
		return c.race()
	case "NothingToClaim": // Room plays no part in it, and nor do the other lanes. A claim can grow only in its first hour.
		isServed := c.found.Cursors[c.claimed].Count > c.planned.Cursors[c.claimed].Count
		return cmp.Or(when(isServed || c.reorged, c.race()), when(c.outclaimed, "another claim"), when(c.cameTooLate, "a late block"))
	case "ShortDeliveryTooSoon": // The batch did less than planned, or missed its turn, or another has spent the ration.
		return cmp.Or(
			c.race(), when(lessRoom && c.delay < 0, earlyBlock), when(c.isLate && c.hadTurn, "a late block"),
			when(c.found.CheckpointSize > c.planned.CheckpointSize, "a larger checkpoint size"),
		)
	case "MissingEntries":
		return when(behind, cmp.Or(c.race(), when(lessRoom && c.outclaimed, "another claim"), when(c.delay < 0, earlyBlock)))
	case "NothingDelivered":
		return cmp.Or(when(beyond || lessRoom || isOutrun, c.race()), when(lessRoom && c.outclaimed, "another claim"), when(lastHourBegan, "a claim's last hour"),
			when(lessRoom && c.delay < 0, earlyBlock), when(c.revived, "a reorg to before an expiry"),
			when(beyond && lessRoom && c.delay > 0 && !c.found.HasSlot(), "a late block that had room for a batch ahead"))
	case "HashMismatch":
		return when(forked && c.undermined, c.race())
	}
	return ""
}

// race names what has moved the inbox away from the plan, if anything has.
func (c changes) race() string {
	switch {
	case c.overtaken:
		return "another delivery"
	case c.reorged:
		return "a reorg"
	default:
		return when(c.pipelineBroken, "the loss of an earlier batch")
	}
}

// haste names why the batch was sent for a block after the next, if it was.
func (c changes) haste() string {
	return cmp.Or(when(c.sentEarly, "sending a block early"), when(c.sentByClock, "an overdue block"))
}

func when(condition bool, cause string) string {
	if condition {
		return cause
	}
	return ""
}

// changesSince reads the chain from a plan's view up to the batch, which is in block in.
func (l *ledger) changesSince(p plan, in *block, batch *transaction) changes {
	var c changes
	fork := p.view
	for !isOn(l.chain()[:in.Number], fork) {
		fork, c.reorged = l.blocks[fork.Parent], true
	}
	before, landed := l.replayUpTo(batch, in, in.Time), 0
	for _, b := range l.chain()[fork.Number+1 : in.Number+1] {
		for _, r := range b.receipts {
			if r.tx == batch {
				break
			}
			// A claim that a node took, though it answered with an error, stays behind whatever replaces the batch ahead of it.
			replacedAhead := slices.ContainsFunc(p.ahead, func(tx *transaction) bool { return tx.nonce == r.tx.nonce && !bytes.Equal(tx.data, r.tx.data) })
			if r.Err == nil && r.tx.isClaim() && (r.tx.from != batch.from || batch.isClaim() && p.lostReply && replacedAhead) {
				c.outclaimed = c.outclaimed || !batch.isClaim() || r.tx.claimedLane() == batch.claimedLane()
			}
			if !r.delivered(l) {
				continue
			}
			c.slotTaken = b == in
			if slices.ContainsFunc(p.ahead, func(tx *transaction) bool { return tx.hash == r.tx.hash }) {
				landed++
			} else {
				c.overtaken = true
			}
		}
	}
	c.found, c.pipelineBroken = l.statusAt(before), landed < len(p.ahead)
	c.tokenPaused, c.hadTurn = l.isTokenPaused(before), l.turnOf(batch.from, p.view) > 0
	return c
}

// replayUpTo returns the ledger as a transaction would have found it, if its block had had that timestamp. What reverted
// is left out, since it cannot have been the cause of anything.
func (l *ledger) replayUpTo(tx *transaction, in *block, timestamp uint64) *block {
	b := l.scratch(l.blocks[in.Parent], in.Header)
	b.Time = timestamp
	for _, r := range in.receipts[:slices.IndexFunc(in.receipts, func(r receipt) bool { return r.tx == tx })] {
		if r.Err == nil {
			l.apply(b.Header, b.state, r.tx)
		}
	}
	return b
}

// rehearse runs a plan in the block after its view, or in a block for each batch if the inbox takes only one.
// It returns the ledger as the batch would have found it, and the batch's error.
func (l *ledger) rehearse(p plan, batch *transaction, blockTime uint64) (planned *block, aheadFailed bool, err error) {
	b := l.scratch(p.view, p.view.Header)
	b.Number, b.Time = b.Number+1, b.Time+blockTime
	if l.isTokenPaused(p.view) { // A coordinator learns of that only from a revert.
		l.apply(b.Header, b.state, &transaction{from: admin, to: l.Token, data: dollar.PackUnpause(), gas: usersGas})
	}
	for _, tx := range p.ahead {
		if l.apply(b.Header, b.state, tx).Err != nil {
			aheadFailed = true
		}
		if l.status().HasSlot() && !tx.isReservation() && !batch.isReservation() {
			b.Number, b.Time = b.Number+1, b.Time+blockTime
		}
	}
	err = l.apply(b.Header, b.state.Copy(), batch).Err
	if turn := l.turnOf(batch.from, p.view); err != nil && turn > b.Number { // It may have been aimed at that turn.
		b.Number = turn
		err = l.apply(b.Header, b.state.Copy(), batch).Err
	}
	return b, aheadFailed, err
}

// turnOf returns the first block of the turn that a coordinator has at a block or after it, or zero.
func (l *ledger) turnOf(coordinator common.Address, b *block) uint64 {
	const turnBlocks = 6
	if !l.status().HasSlot() {
		return 0
	}
	first := must.Get(slot.UnpackNextReserveAt(must.Get(l.view(b, l.status().Contracts.Slot, slot.PackNextReserveAt(coordinator)))))
	if first+turnBlocks <= b.Number {
		return 0
	}
	return first
}

func (tx *transaction) isReservation() bool { return bytes.Equal(tx.data, slot.PackReserve()) }

func (tx *transaction) isClaim() bool {
	return bytes.HasPrefix(tx.data, bridge.PackClaimRoom(0, bridge.Attestation{})[:4])
}

func (tx *transaction) claimedLane() int { return int(tx.data[4+31]) }

// scratch is a block with a copy of another's state, which the oracle may change.
func (l *ledger) scratch(on *block, header ethrpc.Header) *block {
	return &block{Header: header, state: on.state.Copy(), answers: map[string][]byte{}, timeless: map[string][]byte{}}
}

func (l *ledger) isTokenPaused(b *block) bool {
	return l.Side == protocol.Ashgrove && must.Get(dollar.UnpackPaused(must.Get(l.view(b, l.Token, dollar.PackPaused()))))
}

func (r receipt) delivered(l *ledger) bool {
	return slices.ContainsFunc(r.Logs, func(log types.Log) bool { return log.Address == l.Bridge && log.Topics[0] == deliveredEvent })
}

// errorName is the name of the contract's error, or else the EVM's own words.
func errorName(err error) string {
	text := strings.TrimPrefix(bridge.Explain(err).Error(), vm.ErrExecutionReverted.Error()+": ")
	name, _, _ := strings.Cut(text, "(")
	return name
}
