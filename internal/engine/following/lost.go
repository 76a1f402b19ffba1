package following

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// SECURITY: a reorg that is deeper than a lane waits frees the reference of a payment that has arrived. The destination never had
// the reference, but it has the payment, and its repair says that the source has not. An order that is like it may be that payment.

// ErrMayHaveArrived comes with ErrRefused. A transfer like the order was delivered, and a deep reorg erased its reference. See Order.NewSince.
var ErrMayHaveArrived = errors.New("it may have been paid already")

// Lost has the transfers of one direction that were carried out, and that their source has lost.
type Lost struct {
	byPayment map[lostPayment][]Orphan
	repaired  time.Time // the last repair
}

type lostPayment struct {
	to     common.Address
	amount protocol.Amount
}

// Check returns ErrMayHaveArrived, with what would settle it, if a payment is like a lost one. A zero sender is like any.
func (l Lost) Check(from, to common.Address, amount protocol.Amount) error {
	var txs []string
	for _, o := range l.byPayment[lostPayment{to, amount}] {
		if from == (common.Address{}) || o.From == (common.Address{}) || o.From == from {
			txs = append(txs, o.Tx.Hex())
		}
	}
	const mostNamed = 10
	switch len(txs) {
	case 0:
		return nil
	case 1:
		return fmt.Errorf("%w: transaction %s carried out a transfer of %s to %s, which the source does not have, as after a deep reorg. "+
			"If that was this payment, cancel its reference. Otherwise %s", ErrMayHaveArrived, txs[0], amount, to, adviceAfter(l.repaired))
	}
	return fmt.Errorf("%w: %d such transfers were carried out that the source does not have, as after a deep reorg. If any was this payment, cancel its reference. "+
		"Otherwise %s. The last are in the transactions %s", ErrMayHaveArrived, len(txs), adviceAfter(l.repaired), strings.Join(txs[max(0, len(txs)-mostNamed):], ", "))
}

func adviceAfter(repair time.Time) string {
	return fmt.Sprintf("say that it is new, with --new-since %s (NewSince in Go)", repair.Add(time.Second).UTC().Format(time.RFC3339))
}

// LostSince reads the repairs of a direction from a time on. It reads each incident once, and nothing if there has been no repair.
func (c *Follower) LostSince(ctx context.Context, direction protocol.Direction, since time.Time) (Lost, error) {
	if err := reading.CheckDirection(direction); err != nil {
		return Lost{}, err
	}
	return reading.Read(ctx, c.Reader, func(both reading.Views) (Lost, error) {
		s, err := c.TakeSnapshot(ctx, direction, both)
		if err != nil {
			return Lost{}, err
		}
		return s.LostSince(ctx, since)
	})
}

// lostKey names the last few repairs of an inbox, and the source's epoch, since the entries that they voided stand from its repair on.
type lostKey struct {
	last        common.Hash // the block of the last
	count       int
	sourceEpoch uint64
}

// clockSkew is how far ahead the clock that gave a NewSince may be.
const clockSkew = 5 * time.Minute

func (s *Snapshot) LostSince(ctx context.Context, since time.Time) (Lost, error) {
	// SECURITY: such a time would also lift the doubt from repairs that follow this very attempt.
	if now := max(time.Now().Unix(), int64(s.Destination.Head.Time)); since.After(time.Unix(now, 0).Add(clockSkew)) {
		return Lost{}, reading.Refuse("--new-since (NewSince in Go) is in the future: %s. Give a time before which the payment was not sent", since.UTC().Format(time.RFC3339))
	}
	if s.Outbox.Epoch > s.Inbox.Epoch && s.Destination.Behind != nil { // Its nodes may be from before the repair.
		return Lost{}, s.Destination.Behind
	} else if s.Inbox.Epoch == 0 {
		return Lost{}, nil
	}
	last, err := s.Destination.Header(ctx, s.Inbox.RepairedAt)
	if err != nil {
		return Lost{}, err
	}
	repaired := time.Unix(int64(last.Time), 0)
	repairs, err := s.repairsFrom(ctx, since)
	var lost Lost
	if err == nil && len(repairs) > 0 {
		lost, err = s.lost.Get(ctx, lostKey{last.Hash, len(repairs), s.Outbox.Epoch}, func() (Lost, error) { return s.lostIn(ctx, repairs) })
	}
	if lost.repaired = repaired; err != nil && !reading.HasReason(err, ethrpc.Moved) {
		err = fmt.Errorf("%w whether a payment arrived before the bridge's repair: %w. Try again, list nodes with older logs, or %s",
			reading.ErrCannotTell, cmp.Or(ctx.Err(), err), adviceAfter(repaired))
	}
	return lost, err
}

func (s *Snapshot) lostIn(ctx context.Context, repairs []repair) (Lost, error) {
	lost := Lost{byPayment: map[lostPayment][]Orphan{}}
	for lane := range protocol.Lanes {
		left, err := s.orphansOf(ctx, repairs, lane)
		if err != nil {
			return Lost{}, err
		}
		for _, e := range slices.DeleteFunc(left, func(e rewound) bool { return e.Kind == protocol.Refund }) {
			key := lostPayment{e.Recipient, e.Amount}
			lost.byPayment[key] = append(lost.byPayment[key], Orphan{From: e.payer(), Tx: e.Tx})
		}
	}
	return lost, nil
}
