package signer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/protocol"
)

// maxRounds bounds the rounds of requests in one step. A window that needs more is completed by the next steps.
const maxRounds = 6

// maxHeld bounds the height checkpoints that wait for the destination's time. That is over four hours of the fastest source.
const maxHeld = 1 << 16

// errUnread means that the window lacks a block that the head's checkpoint needs.
var errUnread = errors.New("its newest blocks are still being read")

// errLateAlike is the state of a signer that signs on heads that look old. Nothing that it has can tell the two causes apart.
var errLateAlike = errors.New(protocol.LateAlike)

var errThawing = errors.New("it was frozen or slow, and has not yet caught up with its node")

// errNotASigner is the state of a signer whose signatures count for nothing. It still makes them, so that they count from
// the block in which a rotation adds its key.
var errNotASigner = errors.New("its key is not in the destination's signer set; use the right key, or have the admin rotate this one in")

// ErrHalted wraps the reason why a signer has stopped attesting a direction for the rest of an epoch.
var ErrHalted = errors.New("halted")

// redactedError wraps an error from a node, the disk or the key. The public feed shows only its summary.
type redactedError struct {
	summary string
	cause   error
}

func (c redactedError) Error() string { return c.summary + ": " + c.cause.Error() }
func (c redactedError) Unwrap() error { return c.cause }

// Attester signs one direction's checkpoints. Settle, ReadLogs and Step may run concurrently with each other, but none
// may run concurrently with itself.
type Attester struct {
	route       protocol.Leg
	destination bridge.Bridge
	key         keys.Key
	store       Store
	maxHeadAge  time.Duration
	feed        *Feed
	ledgerName  func(protocol.Side) string
	// maxDestinationAge is maxHeadAge for the other ledger, which may be idle for longer.
	maxDestinationAge time.Duration

	latest    atomic.Pointer[settlement]                 // from Settle
	settleErr atomic.Pointer[error]                      // why Settle last failed
	finders   atomic.Pointer[[protocol.Lanes]laneFinder] // the epoch's, for ReadLogs
	ancestry  ethrpc.Ancestry                            // of the destination, for Settle

	settlement *settlement // the one in force
	window     *window
	tagged     *tagFollower // nil unless the source is final by a tag
	// readers outlive an epoch, because they have learned the node's limits and where entries are. Only ReadLogs uses them.
	readers    [protocol.Lanes]bridge.CheckedReader
	height     uint64
	head       uint64 // the newest block that the source's node has given
	headHash   common.Hash
	epoch      *epoch // nil until the record has been loaded
	moreToSign bool   // The last step left lane checkpoints that the next can sign at once.
	// awaited is the head to reach after a freeze: 0 once it is reached, and the greatest number until the node has named it.
	awaited uint64

	sourceAge, destinationAge headAge
	destinationIsBehind       bool
	clockError                time.Duration // how fast the clock is, once that is beyond maxHeadAge
}

// settlement is what a signer needs to know of the destination.
type settlement struct {
	head     common.Hash
	headTime uint64
	isSigner bool // at the head
	// signableUntil is the latest timestamp of a source block whose height checkpoint may be signed. See protocol.MaxLead.
	signableUntil uint64
	// cursors and checkpointSize are those at the head. They only choose which true checkpoints are signed.
	cursors        protocol.Checkpoint
	checkpointSize uint64
	// epoch and settled, the cursors, are read so deep in the chain that no reorg will undo them.
	epoch   uint64
	settled protocol.Checkpoint
}

// epoch holds the state that a repair invalidates.
type epoch struct {
	number  uint64
	record  Record
	unsaved bool // the record is not known to be safely on the disk

	// heights and lanes are the checkpoints that are being served, oldest first.
	heights []protocol.SignedCheckpoint
	lanes   [protocol.Lanes][]protocol.SignedCheckpoint

	sharedBlocks map[uint64]protocol.Checkpoint // those of protocol.SharedBlocks that have been signed
	held         []heldHeight                   // oldest first
	allowed      *heldHeight                    // the newest height that the last step has signed, or nil

	finders       [protocol.Lanes]laneFinder
	recordReaders [protocol.Lanes]bridge.CheckedReader
}

// heldHeight is a height checkpoint that was final when protocol.MaxLead did not yet allow it, with its height's timestamp.
type heldHeight struct {
	height, time uint64
	final        protocol.Checkpoint
}

// NewAttester returns an attester that abstains until both Settle and Step have succeeded.
func NewAttester(
	route protocol.Leg, source, destination ethrpc.Client, key keys.Key, store Store, maxHeadAge time.Duration,
) *Attester {
	a := &Attester{
		route:       route,
		destination: bridge.Bridge{RPC: destination, End: route.Destination},
		key:         key,
		store:       store,
		maxHeadAge:  maxHeadAge,
		ledgerName:  protocol.Side.String,
		feed:        newFeed(key.Address()),
		window:      newWindow(bridge.Bridge{RPC: source, End: route.Source}, route.Origin()),
	}
	a.maxDestinationAge = maxHeadAge
	for lane := range a.readers {
		a.readers[lane] = a.window.source.CheckedOutboxLane(lane)
	}
	return a
}

// Feed returns the feed in which the signatures are published.
func (a *Attester) Feed() *Feed { return a.feed }

// Settle reads the destination's epoch, cursors and checkpoint size. It is separate from Step because signing can
// continue without it, as far as protocol.MaxLead allows, and lane checkpoints until laneWindow of them wait.
func (a *Attester) Settle(ctx context.Context) error {
	err := a.settle(ctx)
	if err != nil {
		a.settleErr.Store(&err)
	}
	return err
}

func (a *Attester) settle(ctx context.Context) error {
	head, err := a.destination.RPC.Head(ctx)
	if err != nil {
		return err
	}
	if latest := a.latest.Load(); latest != nil && latest.head == head.Hash {
		return nil
	}
	newest, err := a.destination.Status(ctx, head.Hash)
	if err != nil {
		return err
	}
	next := &settlement{head: head.Hash, headTime: head.Time, cursors: newest.Consumed(), checkpointSize: uint64(newest.CheckpointSize)}
	next.isSigner = slices.Contains(newest.Signers, a.key.Address())
	if next.signableUntil = math.MaxUint64; newest.Tag() != protocol.NoTag {
		return a.settleByTag(ctx, next, newest, head)
	}
	var final ethrpc.Header
	err = a.destination.RPC.Parallel(ctx, func(ctx context.Context) (err error) {
		final, err = a.destination.Final(ctx, head, head.Number+1-newest.Finality().FinalBlock(protocol.Lanes-1, head.Number))
		return err
	}, func(ctx context.Context) (err error) {
		next.signableUntil, err = a.signableUntil(ctx, head, newest.Depth())
		return err
	})
	if err != nil {
		return err
	}
	settled, err := a.destination.Status(ctx, final.Hash)
	if err != nil {
		if newest.RepairedAt > final.Number {
			return err
		}
		// The confirmations may be deeper than the node keeps state. As under a tag, the head then gives the epoch.
		next.epoch = newest.Epoch
		a.latest.Store(next)
		return nil
	}
	next.epoch, next.settled = settled.Epoch, settled.Consumed()
	a.latest.Store(next)
	return nil
}

func (a *Attester) signableUntil(ctx context.Context, head ethrpc.Header, rule protocol.Confirmations) (uint64, error) {
	if a.route.Direction != protocol.Deposits || !protocol.LeadApplies(a.route.Destination, rule, head.Number) {
		return math.MaxUint64, nil
	}
	settled := head.Number - min(head.Number, rule.Unsettled())
	times, err := ethrpc.Each(ctx, a.destination.RPC, 2, func(ctx context.Context, i int) (uint64, error) {
		header, err := a.destination.RPC.HeaderByNumber(ctx, settled-min(settled, uint64(i)))
		return header.Time, err
	})
	gap := times[0] - times[1]
	until := rule.SignableUntil(times[0], gap)
	// What an earlier block allowed still holds. Where blocks share a timestamp, most of them allow much less.
	if last := a.latest.Load(); last != nil && last.signableUntil != math.MaxUint64 {
		until = max(until, last.signableUntil)
	}
	return min(head.Time+min(gap, protocol.MaxPace)+protocol.MaxLead, until), err
}

// ReadLogs reads a page of the positions that each lane's next checkpoints need, for a later Step to sign. It is separate
// from Step so that a slow or failing log query never delays a height checkpoint.
func (a *Attester) ReadLogs(ctx context.Context) error { return a.readLogs(ctx, func() {}) }

// readLogs calls onFound as soon as any lane has new positions, because another lane's query may take long.
func (a *Attester) readLogs(ctx context.Context, onFound func()) error {
	finders, node := a.finders.Load(), a.window.source.RPC
	if finders == nil {
		return nil
	}
	var tasks []ethrpc.Task
	for lane := range finders {
		tasks = append(tasks, func(ctx context.Context) error {
			found, err := finders[lane].read(ctx, node)
			if found {
				onFound()
			}
			return err
		})
	}
	return node.Parallel(ctx, tasks...)
}

// unread counts the positions that ReadLogs has yet to find. It may run concurrently with anything.
func (a *Attester) unread() (positions int) {
	if finders := a.finders.Load(); finders != nil {
		for lane := range finders {
			_, counts := finders[lane].missing()
			positions += len(counts)
		}
	}
	return positions
}

// Step signs and publishes whatever has become final. Its error is why it abstains or has halted.
func (a *Attester) Step(ctx context.Context, now time.Time) error {
	a.feed.setStepping(time.Now())
	defer a.feed.setStepping(time.Time{})
	if a.feed.isOutOfDate() {
		a.awaited = math.MaxUint64
	}
	a.moreToSign = false
	err := a.attest(ctx, now)
	a.publish(err)
	return err
}

// MoreToSign reports whether the last Step left work that the next can do at once.
func (a *Attester) MoreToSign() bool { return a.moreToSign }

func (a *Attester) publish(err error) {
	page := protocol.Page{Signer: a.key.Address(), State: protocol.Signing, Height: a.height, Head: a.head, HeadHash: a.headHash}
	var lanes [protocol.Lanes][]protocol.SignedCheckpoint
	if a.epoch != nil {
		page.Epoch, page.Checkpoints, lanes = a.epoch.number, a.epoch.heights, a.epoch.lanes
	}
	if err == nil && !a.settlement.isSigner {
		err = errNotASigner
	}
	if err == nil && a.awaited > 0 {
		err = errThawing
	}
	if err == nil && a.clockError > 0 {
		err = errLateAlike
	}
	if err != nil {
		page.State, page.Reason = protocol.Abstaining, err.Error()
	}
	if hidden, ok := errors.AsType[redactedError](err); ok {
		page.Reason = hidden.summary
	}
	if errors.Is(err, ErrHalted) {
		page.State, page.Reason, page.Checkpoints = protocol.Halted, a.epoch.record.Halt, nil
		clear(lanes[:])
	}
	a.feed.update(page, lanes, err)
}

func (a *Attester) sourceName() string { return a.nodeName(a.route.Direction.Source()) }

func (a *Attester) destinationName() string { return a.nodeName(a.route.Direction.Destination()) }

func (a *Attester) nodeName(side protocol.Side) string { return "the " + a.ledgerName(side) + " node" }

func (a *Attester) attest(ctx context.Context, now time.Time) error {
	if a.settlement == nil {
		if err := a.awaitDestination(ctx, now); err != nil {
			return err
		}
	}
	a.adoptSettlement(now)
	if err := a.enterEpoch(a.settlement.epoch); err != nil {
		return err
	}
	if a.epoch.record.Halt != "" {
		return a.stayHalted()
	}

	head, err := a.freshHead(ctx, now)
	if err != nil {
		return err
	}
	a.destinationIsBehind = isStale(a.settlement.headTime, a.maxHeadAge, time.Unix(int64(head.Time), 0))
	if a.tagged == nil {
		if err := a.follow(ctx, head); a.window.rule.Tag == protocol.NoTag {
			return err
		}
		a.tagged = &tagFollower{TaggedOutbox: a.window.source.TaggedOutbox()}
	}
	return a.followTag(ctx, head)
}

// follow signs what is final at head. The blocks that a new head makes final have usually been read by earlier steps,
// so the signatures are published first, and the requests that follow are for the sake of later heads.
func (a *Attester) follow(ctx context.Context, head ethrpc.Header) error {
	a.window.moveTo(head)
	err := a.checkAndSign(ctx)
	var readErr error
	for learned, round := true, 0; learned && round < maxRounds && a.window.rule.Tag == protocol.NoTag && !errors.Is(err, ErrHalted); round++ {
		// Readers ask only for what is after the newest checkpoint that they hold, so they would never see an earlier
		// one that was published a round later.
		if !errors.Is(err, errUnread) && a.window.hasRecent() {
			a.publish(err)
		}
		if learned, readErr = a.window.fetch(ctx); learned {
			err = a.checkAndSign(ctx)
		}
	}
	if errors.Is(err, errUnread) {
		return redactedError{a.sourceName() + " has not given the state of its newest blocks", cmp.Or(readErr, err)}
	}
	return err
}

// awaitDestination adopts the first settlement, once the destination's node has caught up. A node that starts from an old
// disk answers from its old head until it finds a peer, and the epoch that it shows may be long over.
func (a *Attester) awaitDestination(ctx context.Context, now time.Time) error {
	latest := a.latest.Load()
	if latest == nil {
		if cause := a.settleErr.Load(); cause != nil {
			return redactedError{a.destinationName() + " cannot be read", *cause}
		}
		return errors.New(a.destinationName() + " has not yet told the epoch")
	}
	if isStale(latest.headTime, a.maxDestinationAge, now) {
		if _, err := a.freshHead(ctx, now); err != nil {
			return err
		}
		if isStale(latest.headTime, a.maxDestinationAge, now.Add(-a.clockError)) {
			return fmt.Errorf("%s is stale, and has not yet told the epoch: by this machine's clock its newest block is older than %s",
				a.destinationName(), a.maxDestinationAge)
		}
	}
	a.settlement = latest
	return nil
}

func (a *Attester) freshHead(ctx context.Context, now time.Time) (ethrpc.Header, error) {
	head, err := a.window.source.RPC.Head(ctx)
	if err != nil {
		return head, redactedError{a.sourceName() + " is starting, out of reach or on another chain", err}
	}
	a.head, a.headHash = head.Number, head.Hash
	if head.Number < a.awaited {
		// Head is the last that a subscription has read. After a freeze, newer ones may still wait in its socket.
		if latest, err := a.window.source.RPC.HeaderByTag(ctx, "latest"); err == nil {
			a.awaited = min(a.awaited, latest.Number)
		}
	}
	if head.Number >= a.awaited {
		a.awaited = 0
	}
	return head, a.checkFresh(head, now)
}

// adoptSettlement switches to the latest settlement, unless the destination's node is resyncing from old blocks.
// Following such a node would move the lane checkpoints back to entries that were delivered long ago.
func (a *Attester) adoptSettlement(now time.Time) {
	latest := a.latest.Load()
	if latest.headTime >= a.settlement.headTime || !isStale(latest.headTime, a.maxHeadAge, now) {
		a.settlement = latest
	}
}

// checkFresh rejects a stale source node. A fast local clock makes every node look stale, so if both ledgers agree on
// the time and both advance in real time, their time is trusted over this machine's clock.
func (a *Attester) checkFresh(head ethrpc.Header, now time.Time) error {
	age, otherAge := ageOf(head.Time, now), ageOf(a.latest.Load().headTime, now)
	steady := a.sourceAge.observe(age, now, a.maxHeadAge)
	otherSteady := a.destinationAge.observe(otherAge, now, a.maxHeadAge)
	a.clockError = 0
	switch {
	case !isStale(head.Time, a.maxHeadAge, now):
		return nil
	case (age - otherAge).Abs() > a.maxHeadAge/2:
		return fmt.Errorf("%s is stale: by this machine's clock its newest block, %d, is older than %s",
			a.sourceName(), head.Number, a.maxHeadAge)
	case !steady || !otherSteady:
		return fmt.Errorf("both nodes look equally stale, so this machine's clock may be fast; "+
			"signing resumes once both ledgers have advanced in real time for %s", a.maxHeadAge)
	default:
		a.clockError = min(age, otherAge)
		return nil
	}
}

func (a *Attester) checkAndSign(ctx context.Context) error {
	height, record := a.window.height(), a.epoch.record
	final, anchor, ok := a.window.final(height)
	if !ok {
		return errUnread
	}
	if height < record.Height {
		behind := fmt.Errorf("the node is at height %d, and has not reached height %d, which was signed before", height, record.Height)
		if !a.isRegrowing(ctx, final) {
			return behind
		}
		// What the record covers may have no signature yet, after a restart or a wait for the destination.
		return cmp.Or(a.signRecorded(final), behind)
	}
	agrees, err := a.checkRecord(ctx, final)
	if err != nil {
		return err
	}
	if !agrees {
		reason := fmt.Sprintf("%s was signed at height %d, on block %d with the hash %s, but the node now shows %s at height %d, "+
			"which does not extend it", record.Signed, record.Height, record.Anchor.Number, record.Anchor.Hash, final, height)
		a.epoch.record.Halt, a.epoch.unsaved = reason, true
		return a.stayHalted()
	}

	// SECURITY: the record reaches the disk before any signature that it covers exists.
	if final.Total() > record.Signed.Total() {
		if err := a.save(Record{Height: height, Signed: final, Anchor: anchor, Time: a.window.chain[0].time}); err != nil {
			return err
		}
	}
	return a.signRecorded(final)
}

// signRecorded signs as far as the destination's time allows, and no further than the head's checkpoint, which the record must cover.
func (a *Attester) signRecorded(atHead protocol.Checkpoint) (err error) {
	if err := a.flush(); err != nil {
		return err
	}
	// A shorter branch can have taken its confirmations from a checkpoint that was held back.
	due := slices.DeleteFunc(slices.Clone(a.holdBack()), func(h heldHeight) bool { return !h.final.Within(atHead) })
	height, final, ok := a.signable(due)
	if height < a.window.height() {
		err = fmt.Errorf("%s is stale, or its ledger has stalled: deposits wait until its blocks are as new as theirs", a.destinationName())
	}
	if !ok {
		return err
	}
	if err := a.signHeights(final, a.heightsUpTo(height, due)...); err != nil {
		return err
	}
	a.dropHeights(final)
	a.height, a.epoch.allowed = height, &heldHeight{height: height, final: final}
	v := a.window.view()
	for lane, position := range final {
		err = cmp.Or(err, a.signLane(lane, v, position.Count))
	}
	return err
}

// holdBack remembers the checkpoints that have to wait, and returns the last few that no longer do. Without them, a destination that
// stayed further behind than the window reaches would never get a deposit.
func (a *Attester) holdBack() (due []heldHeight) {
	held, until := a.epoch.held, a.settlement.signableUntil
	for height := a.window.firstRecent(); height <= a.window.height(); height++ {
		if b := a.window.at(height); b != nil && b.hasHeader && b.time > until {
			if final, ok := a.recorded(height); ok && (len(held) == 0 || final.Total() > held[len(held)-1].final.Total()) {
				held = append(held, heldHeight{height, b.time, final})
			}
		}
	}
	held = held[max(len(held)-maxHeld, 0):]
	waits := slices.IndexFunc(held, func(h heldHeight) bool { return h.time > until })
	if waits < 0 {
		waits = len(held)
	}
	first := max(waits-recentHeights, 0)
	if a.epoch.held = held[first:]; a.window.chain[0].time <= until {
		a.epoch.held = nil
	}
	return held[first:waits]
}

// signable returns the newest height that protocol.MaxLead allows, and its checkpoint.
// SECURITY: a signature that was made during the destination's stall could be delivered in a backdated block. That block would
// look just like one in which stolen keys had minted early.
func (a *Attester) signable(due []heldHeight) (height uint64, final protocol.Checkpoint, ok bool) {
	for _, b := range a.window.chain[:min(len(a.window.chain), recentHeights+1)] {
		if b.hasHeader && b.time <= a.settlement.signableUntil {
			final, ok = a.recorded(b.number)
			return b.number, final, ok
		}
	}
	if len(due) == 0 {
		return 0, final, false
	}
	return due[len(due)-1].height, due[len(due)-1].final, true
}

// recorded returns the checkpoint of a height, unless it is unknown or the record does not cover it.
// SECURITY: the record is made from the head's checkpoint. An earlier height's is within that only if the node's replies agree.
func (a *Attester) recorded(height uint64) (protocol.Checkpoint, bool) {
	final, _, ok := a.window.final(height)
	return final, ok && a.epoch.record.covers(final)
}

func (a *Attester) enterEpoch(number uint64) error {
	if a.epoch != nil && a.epoch.number == number {
		return nil
	}
	// A reorg may still undo the new epoch, so the old epoch's halt must be on disk before it is left.
	if a.epoch != nil && a.epoch.record.Halt != "" && a.flush() != nil {
		return a.stayHalted()
	}
	a.epoch = nil
	record, err := a.store.Load(number)
	if err != nil {
		return redactedError{"its record of what it signed cannot be read", err}
	}
	// SECURITY: after a crash, a record that can be read may be in one copy only, or never have been synced.
	a.epoch = &epoch{number: number, record: record, unsaved: record != Record{}, sharedBlocks: map[uint64]protocol.Checkpoint{}}
	for lane := range protocol.Lanes {
		a.epoch.finders[lane] = laneFinder{lane: lane, reader: a.readers[lane], found: map[uint64]located{}}
		a.epoch.recordReaders[lane] = a.window.source.CheckedOutboxLane(lane)
	}
	a.finders.Store(&a.epoch.finders)
	return nil
}

// flush saves the record, unless it is known to be on the disk.
func (a *Attester) flush() error {
	if !a.epoch.unsaved {
		return nil
	}
	return a.save(a.epoch.record)
}

func (a *Attester) save(record Record) error {
	if err := a.store.Save(a.epoch.number, record); err != nil {
		return redactedError{"its disk does not take the record", err}
	}
	a.epoch.record, a.epoch.unsaved = record, false
	return nil
}

// stayHalted keeps the signer halted even if the halt cannot be saved, and retries the save on every step.
func (a *Attester) stayHalted() error {
	return errors.Join(fmt.Errorf("%w: %s", ErrHalted, a.epoch.record.Halt), a.flush())
}

// heightsUpTo returns the checkpoints that were held back, and then those of the recent heights up to last.
func (a *Attester) heightsUpTo(last uint64, due []heldHeight) (checkpoints []protocol.Checkpoint) {
	for _, held := range due {
		checkpoints = append(checkpoints, held.final)
	}
	for height := a.window.firstRecent(); height <= last; height++ {
		if checkpoint, _, ok := a.window.final(height); ok {
			checkpoints = append(checkpoints, checkpoint)
		}
	}
	return checkpoints
}

// signHeights signs those height checkpoints that are needed and have no signature yet.
func (a *Attester) signHeights(newest protocol.Checkpoint, checkpoints ...protocol.Checkpoint) error {
	epoch := a.epoch
	var unsigned []protocol.Checkpoint
	for _, checkpoint := range checkpoints {
		if a.isNeedless(checkpoint, newest) || !checkpoint.Within(newest) || !epoch.record.covers(checkpoint) || slices.Contains(unsigned, checkpoint) ||
			slices.ContainsFunc(epoch.heights, func(s protocol.SignedCheckpoint) bool { return s.Lanes == checkpoint }) {
			continue
		}
		unsigned = append(unsigned, checkpoint)
	}
	made, err := a.sign(unsigned)
	for _, signed := range made {
		epoch.heights = slices.Insert(epoch.heights, firstAfter(epoch.heights, signed.Lanes.Total()), signed)
	}
	return err
}

func (a *Attester) isNeedless(checkpoint, newest protocol.Checkpoint) bool {
	return checkpoint.Total() == 0 || (checkpoint != newest && checkpoint.Within(a.settlement.settled))
}

// sign returns the signatures that the key has made, even with an error.
func (a *Attester) sign(checkpoints []protocol.Checkpoint) ([]protocol.SignedCheckpoint, error) {
	digests := make([]common.Hash, len(checkpoints))
	for i, checkpoint := range checkpoints {
		digests[i] = a.route.Digest(a.epoch.number, checkpoint)
	}
	signatures, err := keys.SignAll(a.key, digests)
	signed := make([]protocol.SignedCheckpoint, len(signatures))
	for i, signature := range signatures {
		signed[i] = protocol.SignedCheckpoint{Lanes: checkpoints[i], Signature: protocol.NewSignature(signature)}
	}
	if err != nil {
		return signed, redactedError{"its key does not sign", err}
	}
	return signed, nil
}
