package thief

import (
	"context"
	"log/slog"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/protocol"
)

const (
	lookEvery = 50 * time.Millisecond
	// maxLurk is how long it waits for the best moment to open.
	maxLurk = 3 * time.Second

	// The first is twice what a coordinator will ever pay, and the second three times the monitor's opening bid.
	usualTipGwei  = 1_000
	racingTipGwei = 30_000
)

var quiet = slog.New(slog.DiscardHandler)

// raid is the attack on one inbox.
type raid struct {
	*Thief
	route         protocol.Leg
	nodes         *ethrpc.Guesser
	inbox, source bridge.Bridge

	played      play // the last
	lurkedSince time.Time
	tricks      int
	offers      map[uint64]offer // by nonce, until it is used
}

// play is what a round of transactions answers. Nothing more is sent until some of it changes.
type play struct {
	head   common.Hash
	keys   int
	racing bool
}

type offer struct {
	tip uint64 // gwei
	txs []common.Hash
}

func newRaid(t *Thief, direction protocol.Direction, destination, source *ethrpc.Guesser) *raid {
	route := t.Deployment.Leg(direction)
	return &raid{
		Thief: t, route: route, nodes: destination, offers: map[uint64]offer{},
		inbox:  bridge.Bridge{RPC: destination, End: route.Destination},
		source: bridge.Bridge{RPC: source, End: route.Source},
	}
}

func (r *raid) step(ctx context.Context) error {
	head, err := r.nodes.Head(ctx)
	if err != nil {
		return err
	}
	stolen := r.keys()
	next := play{head.Hash, len(stolen), r.hasOpened(r.route.Direction) && r.pauseIsWaiting(ctx, head)}
	if next == r.played {
		return nil
	}
	nonce, err := r.nodes.Nonce(ctx, r.Wallet.Address(), head.Hash)
	if err != nil {
		return err
	}
	r.settle(ctx, nonce)
	if len(stolen) == 0 {
		r.played = next
		return nil
	}
	deliveries, err := r.plan(ctx, head, stolen)
	if err != nil || deliveries == nil {
		return err
	}

	tip := uint64(usualTipGwei)
	if next.racing {
		tip = racingTipGwei
		if !r.played.racing {
			r.note(r.route.Direction.Destination(), func(t *Tally) { t.Outbids++ })
		}
	}
	r.played = next
	for i, d := range deliveries {
		if err := r.send(ctx, head, nonce+uint64(i), tip, d); err != nil {
			return err
		}
	}
	return nil
}

func (t *Thief) hasOpened(direction protocol.Direction) bool {
	return t.opened[direction.Destination()].Load()
}

func (r *raid) pauseIsWaiting(ctx context.Context, head ethrpc.Header) bool {
	included, err := r.nodes.Nonce(ctx, r.Monitor, head.Hash)
	if err != nil {
		return false
	}
	pending, err := r.nodes.PendingNonce(ctx, r.Monitor)
	return err == nil && pending > included
}

// plan returns the deliveries for the next block, or nil while it lurks.
func (r *raid) plan(ctx context.Context, head ethrpc.Header, stolen []keys.Key) ([]delivery, error) {
	status, err := r.inbox.Status(ctx, head.Hash)
	if err != nil {
		return nil, err
	}
	f := forger{route: r.route, status: status, self: r.Wallet.Address(), blocked: r.Blocked, now: head.Time}
	f.quorum = slices.DeleteFunc(slices.Clone(stolen), func(k keys.Key) bool { return !slices.Contains(status.Signers, k.Address()) })
	switch {
	case len(f.quorum) < int(status.Threshold):
		r.tricks++
		return []delivery{f.trick(r.tricks, stolen, r.Wallet)}, nil
	case status.Paused:
		return []delivery{f.probe()}, nil // It lands if the admin resumes without changing the signers.
	}

	if !r.hasOpened(r.route.Direction) {
		inFlight, isTime, err := r.scout(ctx, status)
		if r.lurkedSince.IsZero() {
			r.lurkedSince = time.Now()
		}
		// Burns are final within one of Ashgrove's blocks, so no moment is better than another for a payout. But one that came
		// first could have the Minter paused before it is robbed.
		if r.route.Direction == protocol.Payouts {
			isTime = r.hasOpened(protocol.Deposits)
		}
		if (err != nil || !isTime) && time.Since(r.lurkedSince) < maxLurk {
			return nil, err
		}
		f.inFlight = inFlight
		r.opened[r.route.Direction.Destination()].Store(true)
	}
	if r.route.Direction == protocol.Deposits {
		return []delivery{f.mints()}, nil
	}
	_, books, err := r.inbox.StatusAndBooks(ctx, head.Hash)
	if err != nil {
		return nil, err
	}
	parent, err := r.nodes.HeaderByHash(ctx, head.Parent)
	if err != nil {
		return nil, err
	}
	held, owed := books.Held.Uint64(), books.Owed.Uint64()
	return f.payouts(protocol.Amount(held-min(held, owed)), head.Time-parent.Time), nil
}

// scout returns the entries in flight in the lane that it hides in, and whether all final ones have been consumed.
func (r *raid) scout(ctx context.Context, inbox bridge.Status) (inFlight []protocol.Entry, caughtUp bool, err error) {
	head, err := r.source.RPC.Head(ctx)
	if err != nil {
		return nil, false, err
	}
	source, err := r.source.Status(ctx, head.Hash)
	if err != nil {
		return nil, false, err
	}
	for lane, depth := range source.Finality().Current {
		final, err := r.source.Final(ctx, head, depth)
		if err != nil {
			return nil, false, err
		}
		then, err := r.source.Status(ctx, final.Hash)
		if err != nil || then.Outbox[lane].Count > inbox.Cursors[lane].Count {
			return nil, false, err
		}
	}

	tip, after := bridge.TallyOf(source.Outbox[hidingLane]), inbox.Cursors[hidingLane].Count
	if tip.Count <= after {
		return nil, true, nil
	}
	reader := r.source.OutboxLane(hidingLane)
	runs, err := bridge.Await(ctx, func() ([]bridge.Run, error) { return reader.Read(ctx, tip, after, min(tip.Count, after+maxDiverted)) })
	for _, run := range runs {
		inFlight = append(inFlight, run.Entries[max(after, run.Before.Count)-run.Before.Count:]...)
	}
	return inFlight, true, err
}

// send replaces whatever it last offered under the nonce.
func (r *raid) send(ctx context.Context, head ethrpc.Header, nonce, tipGwei uint64, d delivery) error {
	last := r.offers[nonce]
	last.tip = max(tipGwei, last.tip+last.tip/8)
	tip := new(big.Int).Mul(new(big.Int).SetUint64(last.tip), big.NewInt(params.GWei))
	tx, err := keys.SignTx(r.Wallet, &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(r.route.Destination.ChainID), Nonce: nonce,
		GasTipCap: tip, GasFeeCap: new(big.Int).Add(tip, new(big.Int).Lsh(head.BaseFee, 1)),
		Gas: d.gas(), To: &r.route.Destination.Bridge, Data: d.Calldata(),
	})
	if err != nil {
		return err
	}
	last.txs = append(last.txs, tx.Hash())
	r.offers[nonce] = last
	if err := r.nodes.Send(ctx, tx); err != nil {
		return err
	}
	r.note(r.route.Direction.Destination(), func(t *Tally) { t.Sent++ })
	return nil
}

// settle counts what became of the offers under nonces that have been used.
func (r *raid) settle(ctx context.Context, next uint64) {
	for nonce, offer := range r.offers {
		if nonce >= next {
			continue
		}
		delete(r.offers, nonce)
		for _, tx := range slices.Backward(offer.txs) {
			outcome, err := r.nodes.Receipt(ctx, tx)
			if err != nil {
				continue
			}
			r.note(r.route.Direction.Destination(), func(t *Tally) {
				if outcome.Succeeded {
					t.Accepted++
				} else {
					t.Reverted++
				}
			})
			break
		}
	}
}
