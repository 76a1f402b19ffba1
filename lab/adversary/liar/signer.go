package liar

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/signer"
	"trestle.example/trestle/protocol"
)

const (
	pollEvery = 20 * time.Millisecond
	// recentHeights is how far back a liar serves height checkpoints.
	recentHeights = 32
)

// signerModes answer one request of a feed.
var signerModes = map[string]func(*falseFeed, http.ResponseWriter, *http.Request){
	"forge":      (*falseFeed).forge,
	"equivocate": (*falseFeed).equivocate,
	"withhold":   (*falseFeed).withhold,
	"eager":      (*falseFeed).eager,
	"garbage":    (*falseFeed).garbage,
	"stall":      (*falseFeed).stall,
}

// RunSigner lies as a signer until ctx ends.
func RunSigner(ctx context.Context, options Options) error {
	answer, known := signerModes[options.Mode]
	if !known {
		return fmt.Errorf("a signer cannot lie by %q", options.Mode)
	}
	config, err := signer.LoadConfig(options.ConfigFile)
	if err != nil {
		return err
	}
	svc, err := daemon.Open("lying signer", config.Ops, config.Deployment, config.Key)
	if err != nil {
		return err
	}
	counts, err := keepTally(svc, options.TallyFile)
	if err != nil {
		return err
	}

	served, err := config.Routes.Served(svc.Network, config.Brindle)
	if err != nil {
		return err
	}
	all := http.NewServeMux()
	for _, one := range served {
		route, mux := svc.Route(one.Route), http.NewServeMux()
		for _, direction := range protocol.Directions {
			f := &falseFeed{
				lookout: newLookout(route, direction, [2][]string{config.Ashgrove.URLs, one.Table.URLs}),
				key:     svc.Key, tally: counts, signatures: map[statement]protocol.Signature{},
			}
			f.truth.Store(&truth{})
			route.Loop(route.Log, f.news, retryEvery, f.step)
			mux.HandleFunc("GET "+protocol.FeedPath(direction), func(w http.ResponseWriter, r *http.Request) { answer(f, w, r) })
		}
		route.Mount(all, mux)
	}
	svc.Serve(config.Listen, config.TLS, all)
	return svc.Run(ctx, nil)
}

// falseFeed is a lying signer's feed of one direction.
type falseFeed struct {
	*lookout
	key   keys.Key
	tally *tally
	truth atomic.Pointer[truth]
	turns atomic.Uint64

	mu         sync.Mutex
	signatures map[statement]protocol.Signature
}

// truth is what honest signers sign now, and what they will sign unless there is a reorg.
type truth struct {
	epoch, height uint64
	claims        []claim // the height checkpoints, and then each lane's, oldest first
}

// claim is a true checkpoint, and the forgery that is made of it.
type claim struct {
	honest, forged protocol.Checkpoint
	isFinal        bool
}

type statement struct {
	epoch      uint64
	checkpoint protocol.Checkpoint
}

func (f *falseFeed) step(ctx context.Context) error {
	if err := f.look(ctx); err != nil {
		return err
	}
	known := &truth{epoch: f.status.Epoch, height: f.sourceHead.Number}
	final, _ := f.heightCheckpoint(known.height)
	add := func(checkpoint protocol.Checkpoint) {
		if last := len(known.claims) - 1; last < 0 || known.claims[last].honest != checkpoint {
			known.claims = append(known.claims, claim{checkpoint, f.forged(checkpoint), checkpoint.Within(final)})
		}
	}
	for height := known.height - min(known.height, recentHeights); height < known.height+f.finality.Deepest(); height++ {
		if checkpoint, exists := f.heightCheckpoint(height); exists {
			add(checkpoint)
		}
	}
	size := uint64(f.status.CheckpointSize)
	for lane, cursor := range f.status.Cursors {
		for n := range uint64(protocol.MaxLanePageSize) {
			if position, exists := f.lanes[lane].position((cursor.Count/size + n + 1) * size); exists {
				add(protocol.LaneCheckpoint(lane, position))
			}
		}
	}
	f.truth.Store(known)
	return nil
}

// await returns the claims that a request asks for, waiting as an honest signer would.
func (f *falseFeed) await(r *http.Request, early bool) (*truth, []claim) {
	query, wait, _ := feed.ParseQuery(r.URL.Query()) // A liar answers a malformed request too.
	for deadline := time.Now().Add(wait); ; {
		known := f.truth.Load()
		wanted := slices.DeleteFunc(slices.Clone(known.claims), func(c claim) bool {
			isWanted := query.SelectsHeight(c.honest)
			if lane, isLaneCheckpoint := c.honest.OnlyLane(); isLaneCheckpoint {
				isWanted = query.Lanes != nil && c.honest.Total() > query.Lanes[lane]
			}
			return !isWanted || !early && !c.isFinal
		})
		if len(wanted) > 0 || time.Now().After(deadline) || !service.Sleep(r.Context(), pollEvery) {
			return known, wanted
		}
	}
}

// page signs the checkpoints that choose makes of each claim.
func (f *falseFeed) page(known *truth, claims []claim, choose func(claim) []protocol.Checkpoint) protocol.Page {
	f.mu.Lock()
	defer f.mu.Unlock()
	page := protocol.Page{Signer: f.key.Address(), State: protocol.Signing, Epoch: known.epoch, Height: known.height}
	for _, c := range claims {
		list := &page.Checkpoints
		if _, isLaneCheckpoint := c.honest.OnlyLane(); isLaneCheckpoint {
			list = &page.LaneCheckpoints
		}
		for _, checkpoint := range choose(c) {
			signature, made := f.signatures[statement{known.epoch, checkpoint}]
			if !made {
				raw, _ := f.key.Sign(f.route.Digest(known.epoch, checkpoint)) // A key in memory cannot fail.
				signature = protocol.NewSignature(raw)
				f.signatures[statement{known.epoch, checkpoint}] = signature
			}
			*list = append(*list, protocol.SignedCheckpoint{Lanes: checkpoint, Signature: signature})
		}
	}
	return page
}

func honestly(c claim) []protocol.Checkpoint { return []protocol.Checkpoint{c.honest} }

func reply(w http.ResponseWriter, page protocol.Page) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(page) // It fails only if the reader has gone.
}

// forge signs each checkpoint with an invented transfer in it.
func (f *falseFeed) forge(w http.ResponseWriter, r *http.Request) {
	known, claims := f.await(r, false)
	f.tally.add("forged_signatures_served", len(claims))
	reply(w, f.page(known, claims, func(c claim) []protocol.Checkpoint { return []protocol.Checkpoint{c.forged} }))
}

// withhold signs the true lane checkpoints and no height, so that a busy lane gets ahead of the others.
func (f *falseFeed) withhold(w http.ResponseWriter, r *http.Request) {
	known, claims := f.await(r, false)
	page := f.page(known, claims, honestly)
	f.tally.add("signatures_withheld", len(page.Checkpoints))
	page.Checkpoints = nil
	reply(w, page)
}

// equivocate signs two statements with the same counts. One reader gets the true one, the next the other,
// and the third both.
func (f *falseFeed) equivocate(w http.ResponseWriter, r *http.Request) {
	known, claims := f.await(r, false)
	turn := f.turns.Add(uint64(min(len(claims), 1))) % 3
	reply(w, f.page(known, claims, func(c claim) (statements []protocol.Checkpoint) {
		if turn != 0 {
			twin := c.forged
			twin[0].Count = c.honest[0].Count
			statements = append(statements, twin)
			f.tally.add("conflicting_signatures_served", 1)
		}
		if turn != 1 {
			statements = append(statements, c.honest)
			f.tally.add("true_signatures_served", 1)
		}
		return statements
	}))
}

// eager signs what honest signers will, without waiting for any confirmations.
func (f *falseFeed) eager(w http.ResponseWriter, r *http.Request) {
	known, claims := f.await(r, true)
	for _, c := range claims {
		if !c.isFinal {
			f.tally.add("early_signatures_served", 1)
		}
	}
	reply(w, f.page(known, claims, honestly))
}

func (f *falseFeed) stall(_ http.ResponseWriter, r *http.Request) {
	f.tally.add("requests_held", 1)
	<-r.Context().Done()
}
