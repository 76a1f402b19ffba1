package following

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/transfer"
)

// Status describes the transfers that a transaction on either ledger sent, in order, and then those that it
// delivered or whose debt it paid. A transaction that is waiting for a block, or that reverted, gives one Transfer that says so.
//
// If the nodes show none, the error is an *UnknownError. If a ledger's newest block is older than MaxHeadAge, the error is
// ErrCannotTell, unless all of the transfers are final.
func (c *Follower) Status(ctx context.Context, tx common.Hash) ([]transfer.Transfer, error) {
	return reading.Read(ctx, c.Reader, func(both reading.Views) ([]transfer.Transfer, error) {
		transfers, err := c.statusAt(ctx, both, tx)
		return transfers, vouchFor(both, transfers, err)
	})
}

// StatusOf describes the transfer that has an ID, on whichever route that names. Its errors are like those of Status.
func (c *Follower) StatusOf(ctx context.Context, id transfer.ID) (transfer.Transfer, error) {
	if !id.Valid() {
		return transfer.Transfer{}, fmt.Errorf("%w: %s is not an ID", reading.ErrUnknown, id)
	}
	route, id, err := id.Find(c.Network)
	if err == nil && route.Name != c.Route.Name {
		c, err = c.on(route)
	}
	if err != nil {
		return transfer.Transfer{}, err
	}
	return reading.Read(ctx, c.Reader, func(both reading.Views) (transfer.Transfer, error) {
		transfers, err := c.describe(ctx, both, func(tr *tracer) ([]transfer.Transfer, error) {
			t, err := tr.byID(ctx, id)
			return []transfer.Transfer{t}, err
		})
		if err = vouchFor(both, transfers, err); err != nil {
			return transfer.Transfer{}, err
		}
		return transfers[0], nil
	})
}

// statusAt is Status for some views, however old they are.
func (c *Follower) statusAt(ctx context.Context, both reading.Views, tx common.Hash) ([]transfer.Transfer, error) {
	return c.describe(ctx, both, func(tr *tracer) ([]transfer.Transfer, error) { return tr.byTransaction(ctx, tx) })
}

// vouchFor returns the error that an answer is to be given with. Views that are behind vouch only for what cannot change.
func vouchFor(both reading.Views, transfers []transfer.Transfer, err error) error {
	if hearsay := both.Hearsay(); hearsay != nil {
		return hearsay
	}
	unknown, isUnknown := errors.AsType[*reading.UnknownError](err)
	mayChange := func(t transfer.Transfer) bool { return !t.Final() || t.Stage == transfer.Owed }
	if both.Behind() != nil && (isUnknown && !unknown.IsFinal || err == nil && slices.ContainsFunc(transfers, mayChange)) {
		return both.Behind()
	}
	return err
}

// describe returns what trace finds, with the blocks of which it is true.
//
// A lane also seems to have diverged if its source is read at an earlier moment than its destination, which has delivered
// more since. So if a transfer is held, describe reads again with a destination that is no newer than the source.
// Failing that, it may be unable to tell.
func (c *Follower) describe(ctx context.Context, both reading.Views, trace func(*tracer) ([]transfer.Transfer, error)) ([]transfer.Transfer, error) {
	at := func(tr *tracer) ([]transfer.Transfer, error) {
		transfers, err := trace(tr)
		for i := range transfers {
			transfers[i].AsOf = tr.views.AsOf()
		}
		return transfers, err
	}
	newest := &tracer{client: c, views: both}
	transfers, err := at(newest)
	held := slices.IndexFunc(transfers, isHeld)
	if err != nil || held < 0 {
		return transfers, err
	}
	direction := transfers[held].Leg().Direction
	side := direction.Destination()
	if both[side] = backTo(ctx, both[side], both[direction.Source()].Head.Time, c.MinBlock()[side]); both[side] != nil {
		earlier, err := at(&tracer{client: c, views: both})
		if err == nil && !slices.ContainsFunc(earlier, func(t transfer.Transfer) bool { return isHeld(t) || t.Stage == transfer.Pending }) {
			return earlier, nil
		}
	}
	if newest.views.Behind() == nil { // Otherwise nobody vouches for them anyway.
		if err := newest.checkHolds(ctx, transfers); err != nil {
			return nil, err
		}
	}
	return transfers, nil
}

// backTo returns the ledger at its last block that is stamped no later than some time. It returns nil if that is the view's
// own, or is too old to answer from, or is below a height.
func backTo(ctx context.Context, v *reading.View, seconds, least uint64) *reading.View {
	if v.Head.Time <= seconds || v.Head.Number <= least {
		return nil
	}
	var found *ethrpc.Header
	sort.Search(int(min(reading.MaxStepBack, v.Head.Number-least)), func(steps int) bool {
		block, err := v.RPC.HeaderByNumber(ctx, v.Head.Number-1-uint64(steps))
		if err != nil || block.Time > seconds {
			return false
		}
		found = &block
		return true
	})
	if found == nil {
		return nil
	}
	if earlier := v.At(*found); earlier.Behind == nil {
		return earlier
	}
	return nil
}
