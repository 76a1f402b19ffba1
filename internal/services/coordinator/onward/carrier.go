package onward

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

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/protocol"
)

const stepEvery = 500 * time.Millisecond

var dollar = bindings.NewDollarToken()

// Route is one whose Forwarder is served.
type Route struct {
	Home    protocol.End // its end on the home ledger
	Log     *slog.Logger
	Metrics coordinator.Registry // may be nil
}

// believer is a ledger of several nodes that sometimes takes one's word, as an ethrpc.Guesser does.
type believer interface {
	Rotate()
	Misled() error
}

// Options configures a Carrier.
type Options struct {
	Ledger  ethrpc.Client // the home ledger
	ChainID uint64
	Routes  []Route
	// Destinations are the chain IDs of the routes that are known to exist. Transfers to any other are carried too, after theirs.
	Destinations []uint64
	// Wants, if set, chooses the parcels to carry.
	Wants func(protocol.Parcel) bool
	// Key must send nothing else on the home ledger. Without one, the Carrier only watches.
	Key    keys.Key
	Limits coordinator.LedgerConfig
	// MaxVaultFee is the most wei to pay a second Vault for each transfer that a call offers it, besides its mark. Nil sets no limit.
	MaxVaultFee *big.Int
	Standby     bool
	Patience    time.Duration
}

// Carrier carries on the parcels of some Forwarders. It is not safe for concurrent use.
type Carrier struct {
	options Options
	shelves []*shelf
	sender  *txmgr.Sender

	head      ethrpc.Header
	heads     int // how many it has seen
	headSince time.Time
	// nonce is the account's at the block observed.
	observed common.Hash
	nonce    uint64

	round    round
	isActive bool
	hasMore  bool
}

// NewCarrier returns a carrier that has read nothing yet.
func NewCarrier(options Options) *Carrier {
	c := &Carrier{options: options, isActive: !options.Standby}
	if options.Key != nil {
		c.sender = txmgr.New(options.Ledger, options.ChainID, options.Key, options.Limits.MaxFeeGwei)
	}
	for _, route := range options.Routes {
		c.shelves = append(c.shelves, newShelf(route, options.Ledger, options.Destinations))
	}
	return c
}

// Run steps in real time until ctx ends, and whenever it is woken. It shows each step's result to report.
func (c *Carrier) Run(ctx context.Context, log *slog.Logger, wake service.Wake, report func(error)) {
	service.Loop(ctx, log, wake, stepEvery, func(ctx context.Context) error {
		err := c.Step(ctx, time.Now())
		if report(err); err == nil && c.hasMore {
			wake.Poke()
		}
		return err
	})
}

// Step does a bounded piece of work for every Forwarder, and sends what is due. After an error, call it again.
func (c *Carrier) Step(ctx context.Context, now time.Time) error {
	c.hasMore = false
	c.forgetLies()
	if err := c.look(ctx, now); err != nil {
		return err
	}
	settleErr := c.settle(ctx, now)
	errs, _ := ethrpc.Each(ctx, c.options.Ledger, len(c.shelves), func(ctx context.Context, i int) (error, error) {
		return c.shelves[i].follow(ethrpc.WithBudget(ctx), c.head, now), nil
	})
	o := outlook{
		moment: moment{now, c.heads}, head: c.head, maxBytes: c.options.Limits.MaxTxBytes,
		wants: c.options.Wants, isActive: c.isActive, patience: c.options.Patience,
	}
	var plans [][]call
	for _, s := range c.shelves {
		s.metrics.observe(s, c.head)
		if c.hasMore = c.hasMore || s.hasMore(now); c.sender != nil && len(c.round.calls) == 0 {
			plans = append(plans, s.plan(o))
		}
	}
	if calls := inTurn(plans); len(calls) > 0 {
		errs = append(errs, c.begin(ctx, calls[:min(len(calls), maxCalls)], now))
		c.shelves = slices.Concat(c.shelves[1:], c.shelves[:1]) // Each has its turn to come first.
	}
	return cmp.Or(settleErr, errors.Join(errs...))
}

// HasMore reports whether the last Step left work that the next can do at once.
func (c *Carrier) HasMore() bool { return c.hasMore }

// forgetLies has everything read again once a node that was believed alone has been contradicted.
func (c *Carrier) forgetLies() {
	if nodes, is := c.options.Ledger.(believer); !is || nodes.Misled() == nil {
		return
	}
	c.observed = common.Hash{}
	for _, s := range c.shelves {
		s.isLevel = false
		s.doubt()
	}
}

// look moves to the newest head.
func (c *Carrier) look(ctx context.Context, now time.Time) error {
	head, err := c.options.Ledger.Head(ctx)
	if err != nil || head.Hash == c.head.Hash {
		return err
	}
	isReorg := head.Parent != c.head.Hash
	if isReorg && c.heads > 0 && head.Number > c.head.Number+1 {
		same, err := c.options.Ledger.HeaderByNumber(ctx, c.head.Number)
		isReorg = err != nil || same.Hash != c.head.Hash
	}
	c.head, c.heads, c.headSince = head, c.heads+1, now
	for _, s := range c.shelves {
		if s.isLevel = false; isReorg || s.isShort {
			s.doubt()
		}
		if isReorg {
			s.forgetOffers()
		}
	}
	return nil
}

// Obstacle says why the first parcel that is held up has to wait, or returns nil.
func (c *Carrier) Obstacle() error {
	for _, s := range c.shelves {
		for _, p := range s.parcels {
			switch o, isClosed := s.closed[p.ChainID]; {
			case c.options.Wants != nil && !c.options.Wants(p.Parcel):
			case p.refused.transfers != nil:
				return errors.New("the token will not pay a refund address now, so the Forwarder keeps its dollars until it does")
			case p.isLate(c.head):
			case p.held.reason != "" && !p.held.isOver(c.headSince):
				return fmt.Errorf("an onward transfer cannot go on to chain %d now: %s", p.ChainID, p.held.reason)
			case isClosed && !o.isOver(c.headSince):
				return fmt.Errorf("the route to chain %d takes no onward transfers now: %s", p.ChainID, o.reason)
			}
		}
	}
	return nil
}
