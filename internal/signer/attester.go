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
	settlement  atomic.Pointer[outbox.Settlement]

	follower *outbox.Follower
	height   uint64
	epoch    *epoch // nil until the record has been loaded
}

// epoch is everything that a repair makes void.
type epoch struct {
	number  uint64
	record  Record
	unsaved bool // a halt that the disk has yet to take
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
		board:       newBoard(protocol.Page{Signer: key.Address(), State: protocol.Abstaining, Reason: "starting"}),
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
	settlement, err := a.settlements.Read(ctx, head)
	if err != nil {
		return err
	}
	a.settlement.Store(&settlement)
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
	if errors.Is(err, ErrHalted) {
		page.State, page.Checkpoints = protocol.Halted, nil
	}
	a.board.post(page)
}

func (a *Attester) attest(ctx context.Context, now time.Time) error {
	settlement := a.settlement.Load()
	if settlement == nil {
		return fmt.Errorf("the %s node has not yet told the epoch", a.route.Direction.Destination())
	}
	if err := a.enter(settlement.Epoch); err != nil {
		return err
	}
	if a.epoch.record.Halt != "" {
		return a.stayHalted()
	}

	head, err := a.source.Head(ctx)
	if err != nil {
		return err
	}
	if age := now.Sub(time.Unix(int64(head.Time), 0)); age > a.maxHeadAge {
		return fmt.Errorf("the %s node is stale: its newest block, %d, is older than %s",
			a.route.Direction.Source(), head.Number, a.maxHeadAge)
	}

	// What a new block makes final was read and checked blocks ago, so it need not wait for that block's logs.
	if a.follower.Foresees(head) {
		err := a.judgeAndSign(head.Number)
		if errors.Is(err, ErrHalted) {
			return err
		}
		a.publish(err)
	}
	if err := a.follower.Sync(ctx, head, settlement.Consumed); err != nil {
		return err
	}
	return a.judgeAndSign(head.Number)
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
	a.epoch = nil
	record, err := a.store.Load(number)
	if err != nil {
		return err
	}
	a.epoch = &epoch{number: number, record: record}
	return nil
}

// stayHalted holds whether or not the disk takes the halt, and keeps offering it until it does.
func (a *Attester) stayHalted() error {
	halted := fmt.Errorf("%w: %s", ErrHalted, a.epoch.record.Halt)
	if a.epoch.unsaved {
		if err := a.store.Save(a.epoch.number, a.epoch.record); err != nil {
			return errors.Join(halted, err)
		}
		a.epoch.unsaved = false
	}
	return halted
}

func (a *Attester) sign(mirror *outbox.Mirror, height uint64) error {
	epoch := a.epoch
	// SECURITY: the record reaches the disk before any signature that it covers exists.
	if final := mirror.At(height); final.Total() > epoch.record.Signed.Total() {
		record := Record{Height: height, Signed: final}
		if err := a.store.Save(epoch.number, record); err != nil {
			return err
		}
		epoch.record = record
	}

	last := epoch.serveFrom(mirror.At(mirror.Oldest()))
	for checkpoint := range mirror.Checkpoints(last, height) {
		signature, err := a.key.Sign(a.route.Digest(epoch.number, checkpoint))
		if err != nil {
			return fmt.Errorf("sign a checkpoint: %w", err)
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
