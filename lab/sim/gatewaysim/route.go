package gatewaysim

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

const mostRoutes = 2

// route is one bridge, and the company's accounts on it.
type route struct {
	*world
	protocol.Route
	index   int
	bridge  *audittest.World
	ledgers [2]*ledger

	treasuryKey, sponsorKey keys.Key
	// opening is what the treasury had on both ledgers.
	opening protocol.Amount
	// lastNumbers has each customer's highest number in the window.
	lastNumbers [3]uint64

	// isUndermined means that a reorg has been deeper than the promises allow.
	isUndermined, haveSignersStopped bool
	underminedAt                     time.Time
}

// deploy starts the ledgers of new bridges.
func (w *world) deploy(t *testing.T) {
	for index, name := range []string{"brindle", "cedar"}[:w.routeCount] {
		r := &route{world: w, index: index, treasuryKey: evmtest.Key("treasury", index), sponsorKey: evmtest.Key("sponsor", index)}
		r.deploy(t)
		r.Route = protocol.Route{Name: name, Home: "ashgrove", IsFirst: index == 0, Deployment: r.bridge.Deployment}
		w.routes = append(w.routes, r)
	}
	for _, r := range w.routes {
		time.Sleep(time.Until(time.Unix(int64(r.bridge.Brindle.Tip().Time), 0)))
	}
	for _, r := range w.routes {
		for side, l := range r.ledgers {
			if l == l.ends[0] {
				l.adopt()
				go l.produce([...]time.Duration{w.ashgroveBlockTime, time.Second}[side])
			}
		}
		r.opening = r.treasuryHolds()
	}
}

func (r *route) deploy(t *testing.T) {
	users, isBeside := evmtest.Addresses(append(customers, r.treasuryKey)...), r.sharesHome && r.index > 0
	if isBeside {
		r.bridge = r.routes[0].bridge.Beside(4, r.depths, users...)
	} else {
		r.bridge = audittest.NewApart(t, uint64(1+2*r.index), r.depths, users...)
	}
	if r.isLean {
		r.bridge.Must(r.bridge.Brindle.Mine(evmtest.Tx{
			From: r.treasuryKey.Address(), To: r.bridge.Deployment.Brindle.Token, Data: audittest.Dollar.PackTransfer(common.Address{0xee}, wide(audittest.Opening)),
		}))
	}
	for _, side := range protocol.Sides {
		chain := r.bridge.Source(side.Outbound()).Chain
		r.bridge.Must(chain.Mine(evmtest.Tx{Effect: func(s *state.StateDB) {
			for _, account := range evmtest.Addresses(r.treasuryKey, r.sponsorKey) {
				s.AddBalance(account, uint256.NewInt(10*params.Ether), 0)
			}
		}}))
		chain.Pass(int(r.depths[protocol.Lanes-1]))
		l := &ledger{route: r, Side: side, contract: r.bridge.End(side)}
		if isBeside && side == protocol.Ashgrove {
			l.network = r.routes[0].ledgers[side].network
		} else {
			l.network = &network{w: r.world, chain: chain, blocks: map[common.Hash]*block{}, signed: map[common.Hash]*transaction{}}
		}
		r.ledgers[side], l.ends = l, append(l.ends, l)
	}
}

// requested is the route's name in a request. The first need not be named.
func (r *route) requested() string {
	if r.IsFirst && r.chance(0.7) {
		return ""
	}
	return r.Name
}

func (w *world) anyRoute() *route { return pick(w, w.routes...) }

func (r *route) other() *route { return r.routes[(r.index+1)%len(r.routes)] }

// soundRoutes leaves out the one that the story breaks.
func (w *world) soundRoutes() []*route {
	return slices.DeleteFunc(slices.Clone(w.routes), func(r *route) bool { return r == w.broken })
}

// breakRoute halts a destination, or takes all its nodes away, or both. That may begin before the gateway does.
func (w *world) breakRoute() {
	w.broken = w.anyRoute()
	l, how := w.broken.ledgers[protocol.Brindle], w.between(1, 3)
	time.AfterFunc(pick(w, 0, w.seconds(1, 15)), func() {
		w.logf("%s is broken", w.broken.Name)
		l.isStopped, l.isGone = how != 1, how != 2
	})
}

// mendRoute first demands that all payments on the other route end without it.
func (w *world) mendRoute() {
	w.settle(w.soundRoutes()...)
	w.reached("paid beside a broken route")
	l := w.broken.ledgers[protocol.Brindle]
	l.isStopped, l.isGone = false, false
}

// treasuryHolds adds up the treasury's tokens on both ledgers.
func (r *route) treasuryHolds() (sum protocol.Amount) {
	for _, l := range r.ledgers {
		sum += l.balanceOf(l.head(), r.treasuryKey.Address())
	}
	return sum
}

func (l *ledger) balanceOf(at *block, account common.Address) protocol.Amount {
	call := ethereum.CallMsg{To: &l.contract.End.Token, Data: audittest.Dollar.PackBalanceOf(account)}
	return protocol.Amount(must.Get(audittest.Dollar.UnpackBalanceOf(must.Get(l.chain.Call(at.Header, at.State, call)))).Uint64())
}
