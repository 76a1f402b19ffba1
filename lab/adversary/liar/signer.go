package liar

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/internal/signer"
	"trestle.example/trestle/protocol"
)

const pollEvery = 20 * time.Millisecond

// signerModes answer one request of a feed.
var signerModes = map[string]func(*falseFeed, http.ResponseWriter, *http.Request){
	"forge":      (*falseFeed).forge,
	"equivocate": (*falseFeed).equivocate,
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
	svc := service.New("lying signer", config.Ops)
	deployment, key, counts, err := equip(svc, options, config.Deployment, config.Key)
	if err != nil {
		return err
	}

	urls := map[protocol.Direction][]string{protocol.Deposits: {config.Ashgrove.URL}, protocol.Payouts: {config.Brindle.URL}}
	mux := http.NewServeMux()
	for _, direction := range protocol.Directions {
		f := &falseFeed{
			lookout: newLookout(svc, deployment.Route(direction), urls[direction], urls[direction.Reverse()]),
			key:     key, tally: counts, signatures: map[statement]protocol.Signature{},
		}
		f.truth.Store(&truth{})
		svc.Go(func(ctx context.Context) { service.Loop(ctx, svc.Log, f.news, retryEvery, f.step) })
		mux.HandleFunc("GET "+protocol.FeedPath(direction), func(w http.ResponseWriter, r *http.Request) { answer(f, w, r) })
	}
	svc.Serve(config.Listen, config.TLS, mux)
	return svc.Run(ctx, func() error { return nil })
}

// equip takes over what the honest process's config points to.
func equip(svc *service.Service, options Options, deploymentFile string, keyConfig keys.Config) (protocol.Deployment, keys.Key, *tally, error) {
	deployment, err := service.LoadDeployment(deploymentFile)
	if err != nil {
		return deployment, nil, nil, err
	}
	key, err := keys.Open(keyConfig)
	if err != nil {
		return deployment, nil, nil, err
	}
	counts, err := keepTally(svc, options.TallyFile)
	return deployment, key, counts, err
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
	checkpoints   []protocol.Checkpoint
	final         uint64 // the Total of the newest that is final
}

type statement struct {
	epoch      uint64
	checkpoint protocol.Checkpoint
}

func (f *falseFeed) step(ctx context.Context) error {
	mirror, err := f.look(ctx)
	if err != nil {
		return err
	}
	f.truth.Store(&truth{
		epoch: f.status.Epoch, height: mirror.Height(), final: mirror.At(mirror.Height()).Total(),
		checkpoints: slices.Collect(mirror.Checkpoints(mirror.At(mirror.Oldest()), mirror.Horizon())),
	})
	return nil
}

// await returns the true checkpoints that a request asks for, waiting as an honest signer would.
func (f *falseFeed) await(r *http.Request, early bool) (*truth, []protocol.Checkpoint) {
	after, _ := strconv.ParseUint(r.FormValue("after"), 10, 64)
	wait, _ := time.ParseDuration(r.FormValue("wait"))
	for deadline := time.Now().Add(wait); ; {
		known := f.truth.Load()
		wanted := slices.DeleteFunc(slices.Clone(known.checkpoints), func(c protocol.Checkpoint) bool {
			return c.Total() <= after || !early && c.Total() > known.final
		})
		if len(wanted) > 0 || time.Now().After(deadline) || !service.Sleep(r.Context(), pollEvery) {
			return known, wanted
		}
	}
}

// page signs as many of the checkpoints as fit one.
func (f *falseFeed) page(known *truth, checkpoints []protocol.Checkpoint) protocol.Page {
	f.mu.Lock()
	defer f.mu.Unlock()
	page := protocol.Page{Signer: f.key.Address(), State: protocol.Signing, Epoch: known.epoch, Height: known.height}
	for _, checkpoint := range checkpoints[:min(len(checkpoints), protocol.MaxPageSize)] {
		signature, made := f.signatures[statement{known.epoch, checkpoint}]
		if !made {
			raw, _ := f.key.Sign(f.route.Digest(known.epoch, checkpoint)) // A key in memory cannot fail.
			signature = protocol.NewSignature(raw)
			f.signatures[statement{known.epoch, checkpoint}] = signature
		}
		page.Checkpoints = append(page.Checkpoints, protocol.SignedCheckpoint{Lanes: checkpoint, Signature: signature})
	}
	return page
}

func reply(w http.ResponseWriter, page protocol.Page) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(page) // It fails only if the reader has gone.
}

// forge signs each checkpoint with an invented transfer added.
func (f *falseFeed) forge(w http.ResponseWriter, r *http.Request) {
	known, checkpoints := f.await(r, false)
	for i := range checkpoints {
		checkpoints[i] = forged(f.route.Direction, checkpoints[i])
	}
	page := f.page(known, checkpoints)
	f.tally.add("forged_signatures_served", len(page.Checkpoints))
	reply(w, page)
}

// equivocate signs two statements with the same counts. One reader gets the true one, the next the other,
// and the third both.
func (f *falseFeed) equivocate(w http.ResponseWriter, r *http.Request) {
	known, checkpoints := f.await(r, false)
	if len(checkpoints) == 0 {
		reply(w, f.page(known, nil))
		return
	}
	turn := f.turns.Add(1) % 3
	var statements []protocol.Checkpoint
	for _, checkpoint := range checkpoints {
		if turn != 0 {
			twin := checkpoint
			twin[0].Hash = forged(f.route.Direction, checkpoint)[0].Hash
			statements = append(statements, twin)
			f.tally.add("conflicting_signatures_served", 1)
		}
		if turn != 1 {
			statements = append(statements, checkpoint)
			f.tally.add("true_signatures_served", 1)
		}
	}
	reply(w, f.page(known, statements))
}

// eager signs what honest signers will, without waiting for any depth.
func (f *falseFeed) eager(w http.ResponseWriter, r *http.Request) {
	known, checkpoints := f.await(r, true)
	page := f.page(known, checkpoints)
	for _, signed := range page.Checkpoints {
		if signed.Lanes.Total() > known.final {
			f.tally.add("early_signatures_served", 1)
		}
	}
	reply(w, page)
}

func (f *falseFeed) stall(_ http.ResponseWriter, r *http.Request) {
	f.tally.add("requests_held", 1)
	<-r.Context().Done()
}
