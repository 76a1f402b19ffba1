package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// An answer is true of the blocks that it names, and claims nothing about later ones. The errors in this file are HTTP responses.

const (
	// blockWait is how long a request waits for the blocks that it asks for.
	blockWait = 5 * time.Second
	// maxSkew is how many seconds a ledger's clock may be ahead of the other's, and of the replica's.
	maxSkew = 90
)

// tips returns the newest indexed blocks, unless the replica is catching up.
func (s *server) tips() (index.Tips, error) {
	losses := s.store.Losses()
	for _, ledger := range s.ledgers { // This comes first, so that the blocks are from after it.
		if ledger.sighting() == nil {
			return index.Tips{}, behindError(ledger.behindAt(nil, s.now()))
		}
	}
	tips, err := s.store.Tips()
	if err != nil || s.store.Losses() != losses {
		return tips, behindError(index.ErrUnchecked)
	}
	return tips, nil
}

// freshTips is tips, unless the replica is behind.
func (s *server) freshTips() (index.Tips, error) {
	tips, err := s.tips()
	if err != nil {
		return tips, err
	}
	if err := s.behindAt(tips); err != nil {
		return tips, behindError(err)
	}
	return tips, nil
}

// read calls look with a snapshot of the index, unless the replica is catching up.
func (s *server) read(ctx context.Context, look func(*index.Snapshot) error) error {
	losses := s.store.Losses()
	if _, err := s.tips(); err != nil {
		return err
	}
	err := s.store.Read(ctx, s.signatures, func(snapshot *index.Snapshot) error {
		if s.store.Losses() != losses {
			return index.ErrUnchecked
		}
		for side, ledger := range s.ledgers {
			snapshot.Behind[side] = ledger.behindAt(snapshot.Tips[side], s.now()) != nil
		}
		snapshot.Skew = maxSkew
		return look(snapshot)
	})
	switch {
	case err == nil:
		return nil
	case errors.Is(err, index.ErrUnchecked):
		return behindError(index.ErrUnchecked)
	case errors.Is(err, index.ErrLacksVersion1):
		return behindError(index.ErrLacksVersion1)
	case errors.Is(err, index.ErrMayLag):
		return behindError(errors.Join(s.behind(), index.ErrMayLag))
	case errors.Is(err, index.ErrPruned):
		return s.beyondRetention()
	case errors.Is(err, index.ErrTooMuch):
		return huma.Error422UnprocessableEntity("That is too much for one statement. Ask for shorter periods, and add them up. " +
			"If a short one fails too, this replica is still tallying its index, which a late transfer holds up.")
	case errors.Is(err, index.ErrPagesMoved):
		return huma.Error410Gone("A reorg has moved these transfers since the last page. Start again from the first.")
	case ctx.Err() == nil:
		s.log.Error("cannot read the index", "error", err)
	}
	return behindError(errors.New("its index cannot be read"))
}

// behindAt says why a pair of blocks is too old to answer from. It is no HTTP response.
func (s *server) behindAt(tips index.Tips) error {
	now := s.now()
	return errors.Join(s.ledgers[protocol.Ashgrove].behindAt(tips[protocol.Ashgrove], now), s.ledgers[protocol.Brindle].behindAt(tips[protocol.Brindle], now))
}

func (s *server) behind() error {
	return s.behindAt(index.Tips{s.ledgers[protocol.Ashgrove].tip(), s.ledgers[protocol.Brindle].tip()})
}

func (s *server) asOf(tips index.Tips) AsOf { return AsOf{tips.AsOf(), s.behindAt(tips) != nil} }

func (r Since) least(s *server) (transfer.MinBlock, error) {
	if r.MinBlock == "" {
		return transfer.MinBlock{}, nil
	}
	var heights transfer.Heights
	err := heights.UnmarshalText([]byte(r.MinBlock))
	byRoute, unknown := heights.ByRoute(s.routes.network, s.route.Name)
	if err = cmp.Or(err, unknown); err != nil {
		return transfer.MinBlock{}, huma.Error422UnprocessableEntity("The min_block is wrong: " + err.Error() + ".")
	}
	return byRoute[s.route.Name], nil
}

// catchUpTo waits briefly until the index has a request's min_block.
func (s *server) catchUpTo(ctx context.Context, request request) error {
	least, err := request.least(s)
	if err != nil {
		return err
	}
	return s.reach(ctx, least, s.tips)
}

// reach waits briefly until the blocks that newest returns are as high as a request asks. No other read waits for a block.
func (s *server) reach(ctx context.Context, least transfer.MinBlock, newest func() (index.Tips, error)) error {
	check := func() error {
		tips, err := newest()
		if err != nil {
			return err
		}
		return s.checkReach(tips, least)
	}
	if least == (transfer.MinBlock{}) || check() == nil {
		return nil
	}
	release := s.limiter.admitWait(ctx)
	if release == nil {
		return check()
	}
	defer release()
	ctx, cancel := context.WithTimeout(ctx, s.blockWait)
	defer cancel()
	for {
		changed := s.changed.next()
		if err := check(); err == nil || !await(ctx, changed) {
			return err
		}
	}
}

func (s *server) checkReach(tips index.Tips, least transfer.MinBlock) error {
	if blocks := tips.AsOf(); !blocks.Reaches(least) {
		return behindError(fmt.Errorf("it has reached %s, and the request needs %s", blocks.Blocks(s.contracts), least.Named(s.route)))
	}
	return nil
}

// notFound says that there is no such transfer up to the blocks of an empty page, unless the replica cannot tell.
func (s *server) notFound(ctx context.Context, page TransferPage, what string) error {
	detail := fmt.Sprintf("There is no %s up to %s", what, page.AsOf.Blocks(s.contracts))
	if !page.PrunedBefore.IsZero() {
		detail += ", unless it ended before " + page.PrunedBefore.Format(time.RFC3339) + ", which is beyond this replica's retention"
	}
	return s.deny(ctx, page, detail+".", nil)
}

// noTransfer is notFound for a transaction that succeeded in a block within the retention.
func (s *server) noTransfer(ctx context.Context, page TransferPage, tx common.Hash, side protocol.Side, block uint64) error {
	detail := fmt.Sprintf("Transaction %s ran in %s block %d, and the bridge has no transfer under it up to %s.",
		tx, s.contracts.Name(side), block, page.AsOf.Blocks(s.contracts))
	if side == protocol.Brindle {
		detail += " An instant payment is such a transaction, because it does not cross the bridge."
	}
	page.PrunedBefore = time.Time{}
	return s.deny(ctx, page, detail, &Ran{side.String(), block, page.tips[side].State.Finality().FinalAt(protocol.Lanes-1, block) <= page.tips[side].Number})
}

func (s *server) deny(ctx context.Context, page TransferPage, detail string, ran *Ran) error {
	if page.lacksVersion1 {
		return behindError(index.ErrLacksVersion1)
	}
	unchecked := uncheckedIn(ctx)
	if len(s.routes.network) > 1 {
		detail += fmt.Sprintf(" That is said of the route %s, and the others are under /routes/NAME.", s.route.Name)
	}
	if len(unchecked) > 0 {
		detail += " This replica cannot tell for " + strings.Join(unchecked, ", ") + "."
	}
	problem := huma.ErrorModel{Title: http.StatusText(http.StatusNotFound), Status: http.StatusNotFound, Detail: detail}
	return &NotFound{problem, s.route.Name, unchecked, page.AsOf, page.PrunedBefore, ran}
}

func tryAgain(problem error) error {
	return huma.ErrorWithHeaders(problem, http.Header{"Retry-After": {"1"}})
}

func behindError(why error) error {
	return tryAgain(huma.Error503ServiceUnavailable("This replica is behind, and cannot tell: " +
		strings.ReplaceAll(why.Error(), "\n", "; ") + ". Ask another, or ask again."))
}

// nodesFailed leaves out the cause, which could reveal a node's URL.
func (s *server) nodesFailed(side protocol.Side) error {
	return behindError(fmt.Errorf("its nodes of %s do not answer", s.contracts.Name(side)))
}
