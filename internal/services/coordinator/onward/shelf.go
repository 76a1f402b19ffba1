package onward

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// maxShelfBytes bounds the parcels that are remembered of one Forwarder. It holds about an hour of 30 transfers a second.
	maxShelfBytes = 6 << 20
	// maxChecks is how many parcels one step asks the Forwarder about.
	maxChecks = 256
	// A page of logs spans firstSpan blocks at first. It grows up to maxSpan, and shrinks when it has over fullPage logs.
	firstSpan, maxSpan, fullPage = 128, 8_192, 1_000
	// calmPages are read before it grows again, so that a provider's limit does not refuse every other request.
	calmPages = 16
)

// shelf is what is known to wait in one Forwarder.
//
// Logs only suggest parcels. The Forwarder says what waits of each, and its balance says whether any is missing. The history is
// searched, newest block first, only while one is. So a start, a reorg and a node that omits logs are all one case.
type shelf struct {
	bridge.Bridge
	Log          *slog.Logger
	destinations []uint64
	parcels      []*parcel
	byID         map[common.Hash]*parcel

	// isLevel means that the parcels are those of the last head, and unexplained is the rest of the balance there.
	isLevel     bool
	unexplained *big.Int
	isShort     bool // The parcels add up to more than the balance, so the next head checks them all again.
	// The logs have been read up to the block readTo. The next page spans span blocks.
	readTo, span uint64
	calm         int // how many more pages keep that span
	search       search

	// closed has the ledgers whose routes have lately refused a call.
	closed  map[uint64]obstacle
	metrics *shelfMetrics
}

// parcel is one that has something waiting. Each mask has a bit for each of its transfers.
type parcel struct {
	protocol.Parcel
	id      common.Hash
	waiting *big.Int
	isStale bool // waiting must be read again
	// held is why it cannot go on, and refused are the transfers that the token would not pay back.
	held    obstacle
	refused setback
	// wasOffered means that the second Vault may have passed over what waits. offers counts our own calls that offered it.
	wasOffered bool
	offers     int
	// dueSince is when there was first a call to make for it, or zero.
	dueSince moment
}

func newShelf(route Route, ledger ethrpc.Client, destinations []uint64) *shelf {
	return &shelf{
		Bridge: bridge.Bridge{RPC: ledger, End: route.Home}, Log: route.Log, destinations: destinations,
		byID: map[common.Hash]*parcel{}, closed: map[uint64]obstacle{}, unexplained: new(big.Int),
		span: firstSpan, metrics: newShelfMetrics(route.Metrics),
	}
}

// doubt has every parcel checked again.
func (s *shelf) doubt() {
	for _, p := range s.parcels {
		p.isStale = true
	}
}

// follow does a bounded part of the work of catching up with a head.
func (s *shelf) follow(ctx context.Context, head ethrpc.Header, now time.Time) error {
	if !s.hasMore(now) {
		return nil
	}
	balance, err := bridge.View(ctx, s.RPC, s.Token, head.Hash, dollar.PackBalanceOf(s.Forwarder), dollar.UnpackBalanceOf)
	if err != nil {
		return fmt.Errorf("read the Forwarder's balance: %w", err)
	}
	if s.isLevel = balance.Sign() == 0; s.isLevel {
		s.drop(func(*parcel) bool { return true })
		s.readTo, s.unexplained = head.Number, balance
		return nil
	}
	if s.readTo = min(s.readTo, head.Number); s.readTo+maxSpan < head.Number || s.readTo == 0 {
		s.doubt() // The gap is left to the search, which stops as soon as nothing is missing.
		s.readTo = head.Number
	}
	err = errors.Join(s.readOn(ctx, head), s.sweep(ctx, head, now), s.check(ctx, head))
	s.evict(head, now)
	if s.readTo == head.Number && !slices.ContainsFunc(s.parcels, func(p *parcel) bool { return p.isStale }) {
		s.reconcile(balance)
	}
	return err
}

// reconcile compares the parcels with the balance.
func (s *shelf) reconcile(balance *big.Int) {
	rest := new(big.Int).Set(balance)
	for _, p := range s.parcels {
		rest.Sub(rest, new(big.Int).SetUint64(uint64(p.value())))
	}
	switch s.isLevel, s.isShort = true, rest.Sign() < 0; {
	case s.isShort:
		rest.SetUint64(0)
	case rest.Cmp(s.unexplained) > 0:
		s.search.hurry()
		s.suspect()
	}
	s.unexplained = rest
}

// suspect follows a sign that a node has left out a log. The nodes then vote on logs, and another is believed where they cannot.
func (s *shelf) suspect() {
	if nodes, is := s.RPC.(believer); is {
		nodes.Rotate()
	}
}

func (p *parcel) value() (sum protocol.Amount) {
	for i, transfer := range p.Transfers {
		sum += transfer.Amount * protocol.Amount(p.waiting.Bit(i))
	}
	return sum
}

// readOn reads the next page of new logs.
func (s *shelf) readOn(ctx context.Context, head ethrpc.Header) error {
	if s.readTo == head.Number {
		return nil
	}
	to := min(s.readTo+s.span, head.Number)
	err := s.read(ctx, s.readTo+1, to)
	if err == nil {
		s.readTo = to
	}
	return err
}

// sweep reads the next page of the search, while anything is missing.
func (s *shelf) sweep(ctx context.Context, head ethrpc.Header, now time.Time) error {
	if s.unexplained.Sign() == 0 {
		return nil
	}
	isOver, err := s.search.step(min(s.DeployedAt, head.Number), head.Number, s.span, now, func(from, to uint64) error { return s.read(ctx, from, to) })
	if isOver {
		s.suspect()
	}
	return err
}

// hasMore reports whether follow has more to do at once.
func (s *shelf) hasMore(now time.Time) bool {
	return !s.isLevel || (s.unexplained.Sign() > 0 && s.search.isDue(now))
}

func (s *shelf) read(ctx context.Context, from, to uint64) error {
	logs, isWhole, err := s.ParcelLogs(ctx, from, to)
	if size := to - from + 1; err != nil || len(logs) > fullPage {
		s.span, s.calm = max(size/2, 1), calmPages
	} else if s.calm > 0 {
		s.calm--
	} else if size == s.span {
		s.span = min(size+size/2+1, maxSpan)
	}
	if err != nil {
		return err
	} else if !isWhole {
		s.doubt()
	}
	return s.learn(logs)
}

// learn takes a page of logs. A parcel that the page shows to have come and gone is never asked about.
func (s *shelf) learn(logs []types.Log) error {
	isNew := map[*parcel]bool{}
	left := func(id common.Hash, transfers *big.Int) *parcel {
		p := s.byID[id]
		if p != nil {
			if p.isStale = true; isNew[p] {
				p.waiting.AndNot(p.waiting, transfers)
			}
		}
		return p
	}
	var failure error
	for i := range logs {
		log := &logs[i]
		if held, err := bridge.ParseHeld(log); err == nil {
			if id := held.ID(); s.byID[id] == nil {
				p := &parcel{Parcel: held, id: id, waiting: ones(len(held.Transfers)), isStale: true}
				s.parcels, s.byID[id], isNew[p] = append(s.parcels, p), p, true
			}
		} else if gone, err := bridge.ParseForwarded(log); err == nil {
			if p := left(gone.ID, gone.Transfers); p != nil {
				p.wasOffered = true
			}
		} else if back, err := bridge.ParseReturned(log); err == nil {
			left(back.ID, back.Transfers)
		} else {
			failure = errors.New("the node has sent a log that the Forwarder cannot have made")
		}
	}
	s.drop(func(p *parcel) bool { return p.waiting.Sign() == 0 })
	return failure
}

// check asks the Forwarder what waits of some of the parcels that may have changed.
func (s *shelf) check(ctx context.Context, head ethrpc.Header) error {
	var stale []*parcel
	for _, p := range s.parcels {
		if p.isStale && len(stale) < maxChecks {
			stale = append(stale, p)
		}
	}
	answers, err := ethrpc.Each(ctx, s.RPC, len(stale), func(ctx context.Context, i int) (*big.Int, error) {
		return s.Waiting(ctx, head.Hash, stale[i].id)
	})
	for i, p := range stale {
		if answers[i] != nil {
			p.waiting, p.isStale = new(big.Int).And(answers[i], ones(len(p.Transfers))), false
		}
	}
	s.drop(func(p *parcel) bool { return p.waiting.Sign() == 0 })
	if err != nil {
		return fmt.Errorf("ask the Forwarder what waits: %w", err)
	}
	return nil
}

// evict forgets what does not fit, for the search to find again. Parcels that can go nowhere now are the first, so that they
// cannot crowd out the others, and then the least urgent.
func (s *shelf) evict(head ethrpc.Header, now time.Time) {
	excess := -maxShelfBytes
	for _, p := range s.parcels {
		excess += int(p.size())
	}
	forget := func(may func(*parcel) bool) {
		s.drop(func(p *parcel) bool {
			isForgotten := excess > 0 && may(p)
			if isForgotten {
				excess -= int(p.size())
			}
			return isForgotten
		})
	}
	forget(func(p *parcel) bool { return s.due(p, head, now).Sign() == 0 })
	if excess > 0 {
		s.sort(s.parcels, head)
		slices.Reverse(s.parcels)
		forget(func(*parcel) bool { return true })
	}
}

func (s *shelf) drop(isGone func(*parcel) bool) {
	s.parcels = slices.DeleteFunc(s.parcels, func(p *parcel) bool {
		is := isGone(p)
		if is {
			delete(s.byID, p.id)
		}
		return is
	})
}

func ones(count int) *big.Int {
	all := new(big.Int).Lsh(common.Big1, uint(count))
	return all.Sub(all, common.Big1)
}
