package signer

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/outbox"
	"trestle.example/trestle/protocol"
)

// ErrHalted wraps the reason why a signer has stopped attesting a direction for the rest of an epoch.
var ErrHalted = errors.New("halted")

// confidential is an error from a node, the disk or the key. The world is told only its summary.
type confidential struct {
	summary string
	cause   error
}

func (c confidential) Error() string { return c.summary + ": " + c.cause.Error() }
func (c confidential) Unwrap() error { return c.cause }

// Attester signs one direction's checkpoints.
// Settle and Step may run at the same time as each other, but neither with itself.
type Attester struct {
	route      protocol.Route
	source     chain.Ledger
	key        keys.Key
	store      Store
	maxHeadAge time.Duration
	board      *Board

	settlements outbox.SettlementReader
	latest      atomic.Pointer[settlement] // from Settle

	settlement *settlement // the one in force
	follower   *outbox.Follower
	height     uint64
	epoch      *epoch // nil until the record has been loaded
}

// settlement is the destination's, under a head of that time.
type settlement struct {
	outbox.Settlement
	headTime uint64
}

// epoch is everything that a repair makes void.
type epoch struct {
	number  uint64
	record  Record
	unsaved bool // the record is not known to be safely on the disk
	// signed are the checkpoints that follow start.
	start  protocol.Checkpoint
	signed []protocol.SignedCheckpoint
}

// NewAttester returns an attester that abstains until both Settle and Step have succeeded.
func NewAttester(
	route protocol.Route, source, destination chain.Ledger, key keys.Key, store Store, maxHeadAge time.Duration,
) *Attester {
	return &Attester{
		route:       route,
		source:      source,
		key:         key,
		store:       store,
		maxHeadAge:  maxHeadAge,
		board:       newBoard(key.Address()),
		settlements: outbox.SettlementReader{Destination: chain.Bridge{Ledger: destination, End: route.Destination}},
		follower:    outbox.NewFollower(chain.Bridge{Ledger: source, End: route.Source}),
	}
}

// Board is where the signatures appear.
func (a *Attester) Board() *Board { return a.board }

// Settle learns the destination's epoch, and what need not be served any longer. It is apart from Step
// because signing can go on without it: an old answer costs memory, and signatures of an old epoch are void.
func (a *Attester) Settle(ctx context.Context) error {
	head, err := a.settlements.Destination.Ledger.Head(ctx)
	if err != nil {
		return err
	}
	read, err := a.settlements.Read(ctx, head)
	if err != nil {
		return err
	}
	a.latest.Store(&settlement{read, head.Time})
	return nil
}

// Step signs and publishes whatever has become final. Its error is why it abstains or has halted.
func (a *Attester) Step(ctx context.Context, now time.Time) error {
	err := a.attest(ctx, now)
	a.publish(err)
	return err
}

func (a *Attester) publish(err error) {
	page := protocol.Page{Signer: a.key.Address(), State: protocol.Signing, Height: a.height}
	if a.epoch != nil {
		page.Epoch, page.Checkpoints = a.epoch.number, a.epoch.signed
	}
	if err != nil {
		page.State, page.Reason = protocol.Abstaining, err.Error()
	}
	if hidden, ok := errors.AsType[confidential](err); ok {
		page.Reason = hidden.summary
	}
	if errors.Is(err, ErrHalted) {
		page.State, page.Reason, page.Checkpoints = protocol.Halted, a.epoch.record.Halt, nil
	}
	a.board.post(page, err)
}

func (a *Attester) attest(ctx context.Context, now time.Time) error {
	if a.adoptSettlement(now); a.settlement == nil {
		return fmt.Errorf("the %s node has not yet told the epoch", a.route.Direction.Destination())
	}
	if err := a.enter(a.settlement.Epoch); err != nil {
		return err
	}
	if a.epoch.record.Halt != "" {
		return a.stayHalted()
	}

	node := "the " + a.route.Direction.Source() + " node"
	head, err := a.source.Head(ctx)
	if err != nil {
		return confidential{node + " is syncing or out of reach", err}
	}
	if a.isStale(head.Time, now) {
		return fmt.Errorf("%s is stale: its newest block, %d, is older than %s", node, head.Number, a.maxHeadAge)
	}

	// What a new block makes final was read and checked blocks ago, so it need not wait for that block's logs.
	if a.follower.Foresees(head) {
		err := a.judgeAndSign(head.Number)
		if errors.Is(err, ErrHalted) {
			return err
		}
		a.publish(err)
	}
	if err := a.follower.Sync(ctx, head, a.settlement.Consumed); err != nil {
		return confidential{node + " has not given logs that agree with the contract", err}
	}
	return a.judgeAndSign(head.Number)
}

// adoptSettlement takes the latest, unless the destination's node has gone back to replay its past.
// Following it there would mean reading all of history, and signing nothing new meanwhile.
func (a *Attester) adoptSettlement(now time.Time) {
	latest := a.latest.Load()
	if a.settlement == nil || latest.headTime >= a.settlement.headTime || !a.isStale(latest.headTime, now) {
		a.settlement = latest
	}
}

func (a *Attester) isStale(headTime uint64, now time.Time) bool {
	return now.Sub(time.Unix(int64(headTime), 0)) > a.maxHeadAge
}

func (a *Attester) judgeAndSign(height uint64) error {
	mirror := a.follower.Mirror()
	switch verdict, reason := judge(a.epoch.record, mirror, height); verdict {
	case tooShort:
		return errors.New(reason)
	case contradicts:
		a.epoch.record.Halt, a.epoch.unsaved = reason, true
		return a.stayHalted()
	default:
		return a.sign(mirror, height)
	}
}

func (a *Attester) enter(number uint64) error {
	if a.epoch != nil && a.epoch.number == number {
		return nil
	}
	// A node may yet take the new epoch back, and the halt has to be there if it does.
	if a.epoch != nil && a.epoch.record.Halt != "" && a.flush() != nil {
		return a.stayHalted()
	}
	a.epoch = nil
	record, err := a.store.Load(number)
	if err != nil {
		return confidential{"its record of what it signed cannot be read", err}
	}
	// SECURITY: after a crash, a record that can be read may be in one copy only, or never have been synced.
	a.epoch = &epoch{number: number, record: record, unsaved: record != Record{}}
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
		return confidential{"its disk does not take the record", err}
	}
	a.epoch.record, a.epoch.unsaved = record, false
	return nil
}

// stayHalted holds whether or not the disk takes the halt, and keeps offering it until it does.
func (a *Attester) stayHalted() error {
	return errors.Join(fmt.Errorf("%w: %s", ErrHalted, a.epoch.record.Halt), a.flush())
}

func (a *Attester) sign(mirror *outbox.Mirror, height uint64) error {
	epoch := a.epoch
	// SECURITY: the record reaches the disk before any signature that it covers exists.
	if final := mirror.At(height); final.Total() > epoch.record.Signed.Total() {
		if err := a.save(Record{Height: height, Signed: final}); err != nil {
			return err
		}
	}
	if err := a.flush(); err != nil {
		return err
	}

	last := epoch.serveFrom(mirror.At(mirror.Oldest()))
	for checkpoint := range mirror.Checkpoints(last, height) {
		signature, err := a.key.Sign(a.route.Digest(epoch.number, checkpoint))
		if err != nil {
			return confidential{"its key does not sign", err}
		}
		epoch.signed = append(epoch.signed, protocol.SignedCheckpoint{
			Lanes: checkpoint, Signature: protocol.NewSignature(signature),
		})
	}
	a.height = height
	return nil
}

// serveFrom drops the signatures up to start, and returns the checkpoint from which signing goes on.
// Signatures are not stored: if older ones are wanted again, all are made anew.
func (e *epoch) serveFrom(start protocol.Checkpoint) (last protocol.Checkpoint) {
	if !e.start.Within(start) {
		e.signed = nil
	}
	for len(e.signed) > 0 && e.signed[0].Lanes.Total() <= start.Total() {
		e.signed = e.signed[1:]
	}
	e.start = start
	if len(e.signed) == 0 {
		return start
	}
	return e.signed[len(e.signed)-1].Lanes
}
