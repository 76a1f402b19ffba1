package liar

import (
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/internal/services/coordinator/serve"
	"trestle.example/trestle/protocol"
)

const (
	// tipFactor times what an honest coordinator will ever pay puts a hostile one first in every block.
	tipFactor = 2
	// A feed is read again from its start this often, in case a reorg or a lie has changed it.
	rereadEvery = 2 * time.Second
	// The node that is asked for a receipt may be behind the one that showed the nonce used, so it is asked again.
	maxLooks = 100
)

// RunCoordinator is hostile as a coordinator until ctx ends.
func RunCoordinator(ctx context.Context, options Options) error {
	plot, known := coordinatorModes[options.Mode]
	if !known {
		return fmt.Errorf("a coordinator cannot lie by %q", options.Mode)
	}
	config, err := coordinator.LoadConfig(options.ConfigFile)
	if err != nil {
		return err
	}
	svc, routes, err := serve.Open("hostile coordinator", config)
	if err != nil {
		return err
	}
	counts, err := keepTally(svc, options.TallyFile)
	if err != nil {
		return err
	}

	for _, route := range routes {
		for _, direction := range protocol.Directions {
			h := &hostile{
				lookout: newLookout(route.Route, direction, [2][]string{route.Ledgers[0].URLs, route.Ledgers[1].URLs}),
				key:     route.Key, tally: counts, limits: route.Ledgers[direction.Destination()], plot: plot, pace: options.Pace,
				ledger: route.Ledger(direction.Destination()),
				votes:  map[statement]map[protocol.Signature]common.Address{}, offers: map[uint64]*offer{},
			}
			route.Loop(route.Log, h.news, retryEvery, h.step)
			for _, url := range route.Under(config.Signers...) {
				route.Go(func(ctx context.Context) { h.gather(ctx, url) })
			}
		}
	}
	return svc.Run(ctx, nil)
}

// hostile is a hostile coordinator's work on one direction.
type hostile struct {
	*lookout
	ledger string // the destination's name
	key    keys.Key
	tally  *tally
	limits coordinator.LedgerConfig
	plot   func(*scene) *delivery
	pace   float64

	mu    sync.Mutex
	votes map[statement]map[protocol.Signature]common.Address

	playedAt common.Hash // the head at which it last had something to send
	turns    int
	arrived  uint64            // the Total of the newest height checkpoint that had a quorum
	credit   float64           // how many entries a dawdler may still deliver
	offers   map[uint64]*offer // by nonce, until it is used
}

// call is a delivery, or a reservation in the Slot.
type call struct {
	to   common.Address
	data []byte
	gas  uint64
}

type offer struct {
	tip   *big.Int
	txs   []common.Hash // the deliveries
	looks int           // for its receipt
}

// gather keeps every signature that a feed serves, whatever it is over.
func (h *hostile) gather(ctx context.Context, url string) {
	for ctx.Err() == nil {
		for query, began := (protocol.FeedQuery{Lanes: new([protocol.Lanes]uint64)}), time.Now(); ctx.Err() == nil && time.Since(began) < rereadEvery; {
			page, err := new(feed.Reader).Fetch(ctx, url, h.route.Direction, query, rereadEvery/2)
			after, lanes := query.After, *query.Lanes
			for _, signed := range slices.Concat(page.Checkpoints, page.LaneCheckpoints) {
				h.keep(statement{page.Epoch, signed.Lanes}, signed.Signature)
				if lane, isLaneCheckpoint := signed.Lanes.OnlyLane(); isLaneCheckpoint {
					query.Lanes[lane] = max(query.Lanes[lane], signed.Lanes.Total())
				} else {
					query.After = max(query.After, signed.Lanes.Total())
				}
			}
			if err != nil || after == query.After && lanes == *query.Lanes {
				service.Sleep(ctx, pollEvery*5)
			}
		}
	}
}

func (h *hostile) keep(signed statement, signature protocol.Signature) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, known := h.votes[signed][signature]; known {
		return
	}
	if h.votes[signed] == nil {
		h.votes[signed] = map[protocol.Signature]common.Address{}
	}
	// A bad signature is kept as nobody's, so that it is checked only once.
	h.votes[signed][signature], _ = signature.Recover(h.route.Digest(signed.epoch, signed.checkpoint))
	h.news.Poke()
}

// quorum returns a checkpoint's signatures as the inbox takes them, or nil if there are too few.
func (h *hostile) quorum(checkpoint protocol.Checkpoint) (signatures []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	bySigner := map[common.Address]protocol.Signature{}
	for signature, signer := range h.votes[statement{h.status.Epoch, checkpoint}] {
		if slices.Contains(h.status.Signers, signer) {
			bySigner[signer] = signature
		}
	}
	if len(bySigner) < int(h.status.Threshold) {
		return nil
	}
	for _, signer := range slices.SortedFunc(maps.Keys(bySigner), common.Address.Cmp)[:h.status.Threshold] {
		signature := bySigner[signer]
		signatures = append(signatures, signature[:]...)
	}
	return signatures
}

// step plays at most once for each block, as early as it can.
func (h *hostile) step(ctx context.Context) error {
	if err := h.look(ctx); err != nil || h.head.Hash == h.playedAt {
		return err
	}
	nonce, err := h.destination.RPC.Nonce(ctx, h.key.Address(), h.head.Hash)
	if err != nil {
		return err
	}
	defer h.settle(ctx, nonce)
	s := h.survey()
	if s.slot, err = h.readSlot(ctx); err != nil {
		return err
	}
	var calls []call
	for d := h.plot(s); d != nil; d = d.then {
		calls = append(calls, call{h.status.Contracts.Endpoint, d.calldata(), d.gas})
	}
	if s.wantsTurn && s.slot.mayReserve {
		calls = append(calls, call{h.status.Contracts.Slot, bridge.Slot.PackReserve(), reserveGas})
	}
	if len(calls) == 0 {
		return nil
	}
	for i, c := range calls {
		if err := h.send(ctx, nonce+uint64(i), c); err != nil {
			return err
		}
	}
	h.playedAt = h.head.Hash
	h.turns++
	return nil
}

// send replaces whatever it last offered under the nonce.
func (h *hostile) send(ctx context.Context, nonce uint64, c call) error {
	last := h.offers[nonce]
	if last == nil {
		last = &offer{tip: new(big.Int).SetUint64(tipFactor * h.limits.MaxFeeGwei * params.GWei)}
		h.offers[nonce] = last
	} else {
		last.tip = new(big.Int).Add(last.tip, new(big.Int).Rsh(last.tip, 3))
	}
	tx, err := keys.SignTx(h.key, &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(h.route.Destination.ChainID), Nonce: nonce,
		GasTipCap: last.tip, GasFeeCap: new(big.Int).Add(last.tip, new(big.Int).Lsh(h.head.BaseFee, 1)),
		Gas: c.gas, To: &c.to, Data: c.data,
	})
	if err != nil {
		return err
	}
	what := "reservations"
	if c.to == h.status.Contracts.Endpoint {
		what, last.txs = "sent", append(last.txs, tx.Hash())
	}
	if err := h.destination.RPC.Send(ctx, tx); err != nil {
		return err
	}
	h.count(what, 1)
	return nil
}

// settle counts what became of the offers under the nonces before next.
func (h *hostile) settle(ctx context.Context, next uint64) {
	for nonce, offer := range h.offers {
		if nonce >= next {
			continue
		}
		found := false
		for _, tx := range offer.txs {
			if outcome, err := h.destination.RPC.Receipt(ctx, tx); err == nil && outcome.Succeeded {
				h.count("accepted", 1)
				found = true
			} else if err == nil {
				h.count("reverted", 1)
				found = true
			}
		}
		if offer.looks++; found || offer.looks == maxLooks {
			delete(h.offers, nonce)
		}
	}
}

func (h *hostile) count(what string, n int) {
	h.tally.add(h.ledger+"_"+what, n)
}
