package filler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/protocol"
)

const (
	// idleEvery is how often a filler with nothing to do looks at the destination, unless the home ledger has a new block.
	idleEvery = 15 * time.Second
	// maxSettleDepth bounds the wait for a block to settle, which is otherwise as long as the destination's lane 0 waits.
	maxSettleDepth = 16
)

var (
	errFencing  = errors.New("it is using up the nonces for which an earlier process may have signed fills")
	errStalled  = errors.New("the route is stalled")
	errUnsettle = errors.New("a reorg has replaced a block that it took as settled, so it starts again")
)

// Options are what a Filler needs.
type Options struct {
	Route             protocol.Route
	Home, Destination *ethrpc.Quorum
	HomeMaxAge        time.Duration
	Config            RouteConfig
	Key               keys.Key
	Log               *slog.Logger
}

// Filler fills one route's fast deposits. It starts no goroutine and reads no clock, and is not safe for concurrent use.
type Filler struct {
	Options
	totals Totals
	passed map[string]uint64
	memory
}

// memory is what a new process lacks.
type memory struct {
	home homeView
	// recent are the home ledger's heads within max_stall of the last, oldest first.
	recent  []homeView
	queues  [protocol.Lanes]*queue
	dest    destinationView
	account *account
	book    *book
	// settled is the destination's newest block that no reorg should replace, as far as the book has begun to read.
	settled   ethrpc.Header
	coin      *big.Int // at that block
	lost      protocol.Amount
	branch    int // counts the destination's reorgs, from 1
	isNewKey  bool
	began     uint64 // the destination's first head
	steppedAt time.Time
	// isDue asks for another step at the same heads, and isWaiting for one at each of the destination's blocks.
	isDue, isWaiting bool
	// stop is what stops the whole route, and laneStop what stops the first lane that is stopped by itself.
	stop, laneStop error
}

type homeView struct {
	head   ethrpc.Header
	status bridge.Status
	rule   protocol.Confirmations
	// tagLag is how much older the block of the finality tag is, if the Vault waits for one.
	tagLag time.Duration
}

type destinationView struct {
	head              ethrpc.Header
	status            bridge.Status
	mintRoom          protocol.Amount
	backlogs          [protocol.Lanes]bridge.Backlog
	tokens, allowance protocol.Amount
	isRefused         bool
}

// New returns a filler that knows nothing yet.
func New(options Options) *Filler {
	f := &Filler{Options: options, passed: map[string]uint64{}}
	f.forget()
	return f
}

func (f *Filler) forget() {
	sender := txmgr.New(f.Destination, f.Route.Brindle.ChainID, f.Key, f.Config.MaxFeeGwei)
	f.memory = memory{
		account: newAccount(f.Destination, sender), stop: errFencing, isDue: true, branch: 1,
		book: &book{end: f.Route.Brindle, filler: f.Key.Address(), keep: f.Config.LossWindow.Duration, totals: &f.totals},
	}
	for lane := range f.queues {
		f.queues[lane] = &queue{lane: lane, reader: f.vault().OutboxLane(lane), err: errReading}
	}
}

func (f *Filler) vault() bridge.Bridge { return bridge.Bridge{RPC: f.Home, End: f.Route.Ashgrove} }

func (f *Filler) minter() bridge.Bridge {
	return bridge.Bridge{RPC: f.Destination, End: f.Route.Brindle}
}

// HasMore reports that a step which succeeded has left work that needs no new block.
func (f *Filler) HasMore() bool { return f.isDue }

// Step looks at both ledgers' heads, fills what the policy allows, and brings the book up to date.
func (f *Filler) Step(ctx context.Context, now time.Time) error {
	if f.Route.Brindle.Fills == (common.Address{}) {
		f.stop, f.isDue = bridge.MissingFeatureError{Feature: bridge.FastDeposits}, false
		return f.stop
	}
	f.account.began = cmp.Or(f.account.began, uint64(now.Unix()))
	head, err := f.Destination.Head(ctx)
	if err != nil {
		f.stop = fmt.Errorf("%s: %w", f.Route.Name, err)
		return f.stop
	}
	homeHead, homeErr := f.Home.Head(ctx)
	isBusy := f.isWaiting || !f.account.isIdle()
	if !f.isDue && homeHead.Hash == f.home.head.Hash && !(isBusy && head.Hash != f.dest.head.Hash) && now.Sub(f.steppedAt) < idleEvery {
		return nil
	}
	if f.isDue, f.steppedAt = false, now; head.Hash == f.dest.head.Hash && uint64(now.Unix()) > f.account.began+patienceSeconds {
		f.account.askForBlock()
	}

	// A home ledger that cannot be read stops the fills, but not the care of what has been sent.
	err = f.Destination.Parallel(ctx,
		func(ctx context.Context) error { return f.readDestination(ctx, head) },
		func(ctx context.Context) error {
			if homeErr == nil {
				homeErr = f.readHome(ctx, homeHead)
			}
			return nil
		})
	if err != nil {
		f.isDue, f.stop = true, fmt.Errorf("%s: %w", f.Route.Name, err)
		return f.stop
	}
	if homeErr != nil {
		homeErr = fmt.Errorf("%s: %w", f.Route.Home, homeErr)
	}
	f.stop = cmp.Or(homeErr, f.whyNot(now))
	err = errors.Join(homeErr, f.fill(ctx, now), f.account.useUp(ctx, head), f.settle(ctx))
	f.isDue = f.isDue || err != nil
	f.reckonLoss()
	return err
}

// readHome reads the Vault at a head, and the lanes in which the policy can fill anything.
func (f *Filler) readHome(ctx context.Context, head ethrpc.Header) error {
	if head.Hash != f.home.head.Hash {
		status, err := f.vault().Status(ctx, head.Hash)
		if err != nil {
			return err
		}
		rule, err := f.vault().Finality(ctx, status, head.Number)
		if err != nil {
			return err
		}
		tagged := head
		if rule.TagLag > 0 {
			if tagged, err = f.Home.HeaderByNumber(ctx, head.Number-min(head.Number, rule.TagLag)); err != nil {
				return err
			}
		}
		f.home = homeView{head, status, rule, time.Duration(head.Time-min(head.Time, tagged.Time)) * time.Second}
		f.recent = slices.DeleteFunc(append(f.recent, f.home), func(view homeView) bool { return f.since(view.head) > f.Config.MaxStall.Duration })
	}
	if f.book.at == 0 { // The queues begin at the cursors of a settled block.
		return nil
	}
	lanes := f.lanes()
	_, _ = ethrpc.Each(ctx, f.Home, len(lanes), func(ctx context.Context, i int) (struct{}, error) {
		lanes[i].err = lanes[i].follow(ctx, bridge.TallyOf(f.home.status.Outbox[i]))
		return struct{}{}, nil
	})
	return nil
}

// since is how much older a block of the home ledger is than its head.
func (f *Filler) since(block ethrpc.Header) time.Duration {
	return time.Duration(f.home.head.Time-min(block.Time, f.home.head.Time)) * time.Second
}

// lanes returns those whose smallest deposit is within the policy.
func (f *Filler) lanes() []*queue {
	if f.home.head.Hash == (common.Hash{}) {
		return nil
	}
	return f.queues[:f.home.status.Limits().LaneOf(min(f.Config.largest(), f.home.status.Limits().Max()))+1]
}

func (f *Filler) readDestination(ctx context.Context, head ethrpc.Header) error {
	if head.Hash == f.dest.head.Hash {
		return nil
	}
	view, end, self := destinationView{head: head}, f.Route.Brindle, f.Key.Address()
	tasks, observe := f.account.sender.Prepare(head)
	tasks = append(tasks, func(ctx context.Context) error {
		status, books, err := f.minter().StatusAndBooks(ctx, head.Hash)
		if err == nil {
			view.status, view.mintRoom = status, capped(books.MintRoom)
		}
		return err
	}, func(ctx context.Context) error {
		numbers, err := askNumbers(ctx, f.Destination, head.Hash, bridge.Word(end.Token, bridge.Mint.PackBalanceOf(self)),
			bridge.Word(end.Token, bridge.Mint.PackAllowance(self, end.Custodian)), bridge.Word(end.Custodian, bridge.Mint.PackRefused(self)))
		if err == nil {
			view.tokens, view.allowance, view.isRefused = numbers[0], numbers[1], numbers[2] != 0
		}
		return err
	}, func(ctx context.Context) (err error) {
		view.backlogs, err = bridge.Backlogs(ctx, f.Destination, end.Bridge, head.Hash)
		return err
	})
	if err := f.Destination.Parallel(ctx, tasks...); err != nil {
		return err
	}
	nonce := observe()
	if f.began == 0 {
		f.began, f.isNewKey = head.Number, nonce == 0
	}
	// A head that does not follow the last may have lost some fills. Skipped blocks hide that, unless the fills were this filler's.
	if isUndone := f.account.observe(head, nonce); isUndone || head.Number <= f.dest.head.Number+1 && head.Parent != f.dest.head.Hash {
		f.branch++
	}
	f.dest = view
	return nil
}

func askNumbers(ctx context.Context, ledger ethrpc.Client, at common.Hash, questions ...bridge.Question) ([]protocol.Amount, error) {
	answers, err := bridge.Bundle(ctx, ledger, at, questions...)
	if err != nil {
		return nil, err
	}
	numbers := make([]protocol.Amount, len(answers))
	for i, answer := range answers {
		if answer == nil {
			return nil, fmt.Errorf("%s does not answer as the token does; %w", questions[i].To, bridge.ErrOtherContract)
		}
		numbers[i] = capped(new(big.Int).SetBytes(answer))
	}
	return numbers, nil
}

// whyNot says what stops every fill of the route, or returns nil.
func (f *Filler) whyNot(now time.Time) error {
	if !f.book.isWhole() && f.account.settled < f.account.fence {
		return errFencing
	} else if !f.book.isWhole() {
		return errLearning
	}
	for side, end := range []struct {
		head   ethrpc.Header
		status bridge.Status
		maxAge time.Duration
	}{{f.home.head, f.home.status, f.HomeMaxAge}, {f.dest.head, f.dest.status, f.Config.MaxHeadAge.Duration}} {
		switch name, stale := protocol.Side(side).Contract(), ethrpc.Behind(end.head, 0, end.maxAge, now); {
		case stale != nil:
			return fmt.Errorf("%s: %w", f.Route.Ledger(protocol.Side(side)), stale)
		case end.status.Paused:
			return fmt.Errorf("the %s is paused", name)
		case end.status.WindingDown:
			return fmt.Errorf("the %s is winding down", name)
		case end.status.InPhase() != bridge.Open:
			return fmt.Errorf("the %s is not in service", name)
		}
	}
	if f.home.tagLag > protocol.LateTag {
		return fmt.Errorf("%w: the finality tag of %s is %s behind", errStalled, f.Route.Home, f.home.tagLag)
	}
	if f.book.forgedAt > f.dest.status.RepairedAt {
		return fmt.Errorf("a forged deposit used up one of its fills in block %d, so a quorum of the signers' keys is stolen; it waits for the bridge's repair", f.book.forgedAt)
	}
	if f.dest.isRefused {
		return fmt.Errorf("the token refuses %s, which would not be repaid", f.Key.Address())
	}
	return nil
}

// settle moves the book to the newest settled block. Nothing is read before the fence is settled, since an earlier process's fills can run until then.
func (f *Filler) settle(ctx context.Context) error {
	ledger, self := f.Destination.At(f.dest.head), f.Key.Address()
	depth := min(f.dest.status.Depth().Required(0, f.dest.head.Number), maxSettleDepth)
	block, err := bridge.Bridge{RPC: ledger, End: f.Route.Brindle}.Final(ctx, f.dest.head, depth)
	if err != nil || block.Hash == f.settled.Hash && f.book.isWhole() {
		return err
	}
	var (
		nonce  uint64
		coin   *big.Int
		status bridge.Status
		last   = f.settled
	)
	if err := f.Destination.Parallel(ctx,
		func(ctx context.Context) (err error) { nonce, err = ledger.Nonce(ctx, self, block.Hash); return err },
		func(ctx context.Context) (err error) { coin, err = ledger.Balance(ctx, self, block.Hash); return err },
		func(ctx context.Context) (err error) { status, err = f.minter().Status(ctx, block.Hash); return err },
		func(ctx context.Context) (err error) {
			if f.settled.Number > 0 && f.settled.Number <= f.dest.head.Number {
				last, err = ledger.HeaderByNumber(ctx, f.settled.Number)
			}
			return err
		},
	); err != nil {
		return err
	}
	if last.Hash != f.settled.Hash {
		f.forget()
		return errUnsettle
	}
	if block.Number < f.settled.Number {
		return nil
	}
	if f.coin != nil && coin.Cmp(f.coin) < 0 {
		f.totals.GasCoins += inCoins(new(big.Int).Sub(f.coin, coin))
	}
	if f.coin = coin; nonce < f.account.fence {
		return nil
	}

	if f.settled.Number == 0 {
		search := span{max(f.Route.Brindle.DeployedAt, 1, f.began-min(f.began, maxSettleDepth)), block.Number}
		if !f.isNewKey {
			if search.from, err = WindowStart(ctx, ledger, f.Route.Brindle, block, f.Config.LossWindow.Duration); err != nil {
				return err
			}
		}
		f.book.start(search)
		f.account.settle(nonce)
	}
	f.settled = block
	before := f.exposure().total
	if err := f.book.advance(ctx, f.Destination, block, nonce > f.account.settled); errors.Is(err, errLearning) {
		f.isDue = true
		return nil
	} else if err != nil {
		if errors.Is(f.stop, errLearning) {
			f.stop = fmt.Errorf("%w: %w", errLearning, err)
		}
		return err
	}
	f.account.settle(nonce)
	for lane, q := range f.queues {
		for _, l := range q.trim(status.Consumed()[lane]) {
			if l.why != none && l.takenOn == 0 {
				f.passed[string(l.why)]++
			}
		}
	}
	f.isDue = f.isDue || errors.Is(f.stop, errFencing) || errors.Is(f.stop, errLearning) || f.isWaiting && f.exposure().total < before
	return nil
}

// exposure adds to the book what the transactions that are not settled may pay.
func (f *Filler) exposure() exposure {
	e := f.book.exposure()
	for _, s := range f.account.signed {
		e.add(s.sender, s.cost)
	}
	return e
}
