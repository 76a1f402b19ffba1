package store

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

var raceSeed = flag.Uint64("race-seed", 1, "the first seed of TestReplicasThatRaceRaiseNoFalseAlarm")

// Replicas upgrade one sound database side by side, and then accept, lead, prune, merge, read and restart, while a proxy delays their
// statements. Any call may fail, but none may say that data is damaged or lost, not even on a first read.
// A seed gives each worker's choices and each proxy's delays. The machine still chooses how they interleave.
func TestReplicasThatRaceRaiseNoFalseAlarm(t *testing.T) {
	for i, schema := range []int{12, 13} {
		seed := *raceSeed + uint64(i)
		t.Run(fmt.Sprint("schema ", schema, ", seed ", seed), func(t *testing.T) {
			t.Parallel()
			location := databasetest.NewServer(t, "fsync=off", "max_connections=200").URL("postgres")
			load(location, fmt.Sprint("schema", schema, ".sql"), schema)
			r := &race{
				T: t, began: time.Now(), seed: seed, treasury: labTreasuries[schema],
				batchOf: map[[2]int64]int64{}, prunedTo: map[int64]bool{}, done: map[string]int{},
			}
			var replicas sync.WaitGroup
			for number := range uint64(4) {
				replicas.Go(func() { r.replica(number, location) })
			}
			replicas.Wait()
			t.Log(r.done)
			r.finish(location)
		})
	}
}

type race struct {
	*testing.T
	began    time.Time
	seed     uint64
	treasury common.Address

	mu       sync.Mutex
	acked    []accepted
	batchOf  map[[2]int64]int64 // by route and Seq
	links    [2][]reads.LinkHash
	prunedTo map[int64]bool
	done     map[string]int // the steps that have succeeded
}

type accepted struct {
	route int
	Submission
}

func (r *race) locked(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
}

// isOver waits for an amount of work. A busy machine that has raced for 40 s need only have done a quarter of it.
func (r *race) isOver() (isOver bool) {
	quarters := 4
	if time.Since(r.began) > 40*time.Second {
		quarters = 1
	}
	r.locked(func() {
		isOver = min(r.done["batch"]/25, len(r.prunedTo)/15, r.done["term"]/8, r.done["open"]/4) >= quarters
	})
	return isOver || r.Failed()
}

// try runs a step, in which ok may panic, and reports whether it has succeeded.
func (r *race) try(name string, step func() error) (hasSucceeded bool) {
	var err error
	defer func() {
		if cause := recover(); cause != nil {
			err = cause.(error)
		}
		if errors.Is(err, ErrStale) || errors.Is(err, errUnsteady) || errors.Is(err, ErrForeign) || errors.As(err, new(interface{ RuntimeError() })) {
			r.Errorf("%s: %v", name, err)
		} else if hasSucceeded = err == nil; hasSucceeded {
			r.locked(func() { r.done[name]++ })
		} else if time.Since(r.began) > 8*time.Minute {
			r.Errorf("the race has not ended, and a %s fails: %v", name, err)
		}
	}()
	err = step()
	return
}

func (r *race) open(ctx context.Context, location string) (routes []*fixture, err error) {
	first, err := Open(ctx, location, labDeployment, r.treasury)
	if err != nil {
		return nil, err
	}
	second, err := first.Route(ctx, labCedar, cedarsTreasury)
	if err != nil {
		first.Close()
		return nil, err
	}
	return []*fixture{{TB: r.T, Store: first}, {TB: r.T, Store: second}}, nil
}

func (r *race) replica(number uint64, location string) {
	proxy, delays := databasetest.NewProxy(r.T, location), rand.New(rand.NewPCG(r.seed, number))
	proxy.Delay(func() (delay time.Duration) {
		r.locked(func() {
			if delays.IntN(8) == 0 {
				delay = time.Duration(delays.ExpFloat64() * float64(number*number) * float64(time.Millisecond))
			}
		})
		return delay
	})
	for life := uint64(0); !r.isOver(); life++ {
		var routes []*fixture
		if !r.try("open", func() (err error) { routes, err = r.open(r.Context(), proxy.URL); return err }) {
			continue
		}
		// A life is a number of acceptances. The other workers go on for as long.
		ctx, end := context.WithCancel(r.Context())
		var workers sync.WaitGroup
		for job, work := range []func(*fixture, int, *rand.Rand){r.lead, r.tidy, r.read} {
			for route, f := range routes {
				draw := rand.New(rand.NewPCG(r.seed, number<<32|life<<8|uint64(job*2+route)))
				workers.Go(func() {
					for ctx.Err() == nil {
						work(f, route, draw)
						time.Sleep(time.Duration(draw.IntN(60)) * time.Millisecond)
					}
				})
			}
		}
		draw := rand.New(rand.NewPCG(r.seed, number<<32|life<<8|0xff))
		for n := 20 + draw.IntN(40); n > 0 && !r.isOver(); n-- {
			r.accept(routes, draw)
		}
		end()
		workers.Wait()
		routes[0].Close()
	}
}

func (r *race) accept(routes []*fixture, draw *rand.Rand) {
	route, batch := draw.IntN(2), make([]Submission, 1+draw.IntN(40))
	var first int
	r.locked(func() { first = len(r.acked) })
	for i := range batch {
		batch[i] = deposit(fmt.Sprint(route, "-", first+draw.IntN(1_000))) // Some keys are repeats, also at another replica.
		id := IDOf(batch[i].Key)
		if batch[i].Account = []string{"", "partner"}[id[0]%2]; id[1]%16 == 0 {
			batch[i].Refusal = errors.New("no")
		}
	}
	r.try("accept", func() error {
		for i, answer := range ok(routes[route].Accept(r.Context(), batch)) {
			if answer.Err == nil {
				r.locked(func() { r.acked = append(r.acked, accepted{route, batch[i]}) })
			}
		}
		return nil
	})
}

// lead has a short term, if it can take the lease. It then resigns, or lets its lease run out and races with the next leader.
func (r *race) lead(f *fixture, route int, draw *rand.Rand) {
	own := &fixture{TB: r.T, Store: f.Store}
	if !r.try("term", func() (err error) { own.term, err = f.Lease(r.Context(), "replica", 5*time.Second); return err }) {
		return
	}
	for range 1 + draw.IntN(4) {
		r.try("round", func() error { return r.pay(own, route) })
	}
	if own.term.life = time.Microsecond; draw.IntN(2) == 0 {
		r.try("round", func() error { ok(0, own.term.Renew(r.Context())); return r.pay(own, route) })
	} else {
		r.try("resign", func() error { return own.term.Resign(r.Context()) })
	}
}

// pay ends the open batches, and seals one more. It returns ErrNoBatch if nothing is queued.
func (r *race) pay(f *fixture, route int) error {
	for _, b := range ok(f.OpenBatches(r.Context(), 0, 100)) {
		r.locked(func() {
			for _, m := range b.Members {
				at := [2]int64{int64(route), m.Seq}
				if earlier, isSealed := r.batchOf[at]; isSealed && earlier != b.Number {
					r.Errorf("the payment %v is in the batches %d and %d", at, earlier, b.Number)
				}
				r.batchOf[at] = b.Number
			}
			if b.Queue == Deposits {
				r.links[route] = append(r.links[route], b.Link.Hash())
			}
		})
		ok(0, f.term.Record(r.Context(), b.Number, reaching(payments.Succeeded, b.Members)))
		ok(0, f.term.Carried(r.Context(), b.Number, nil))
		r.locked(func() { r.done["batch"]++ })
	}
	if b := f.plan(Deposits, 200); len(b.Members) > 0 {
		return f.trySeal(b)
	}
	return ErrNoBatch
}

func (r *race) tidy(f *fixture, _ int, draw *rand.Rand) {
	r.try("merge", func() error { return f.MergeIndexes(r.Context()) })
	r.try("prune", func() error {
		retention := time.Duration(draw.IntN(500)) * time.Millisecond
		last := ok(reading(r.Context(), f.Store, func(t *session) (state, error) { return t.state, nil }))
		r.locked(func() { r.prunedTo[last.PrunedEvent] = true })
		ok(0, f.AddCheckpoint(r.Context(), Checkpoint{Event: last.LastEvent})) // Nothing is pruned until it has been compared with the ledgers.
		return errors.Join(f.Prune(r.Context(), retention), f.PruneBooks(r.Context(), retention))
	})
}

func (r *race) read(f *fixture, route int, draw *rand.Rand) {
	ctx, one, link := r.Context(), deposit("unknown"), reads.ChainEnd{}
	r.locked(func() {
		if len(r.acked) > 0 {
			one = r.acked[len(r.acked)-1-draw.IntN(1+draw.IntN(len(r.acked)))].Submission
		}
		if all := r.links[route]; len(all) > 0 { // as a node shows it that lags by any time
			link = reads.ChainEnd{Hash: all[draw.IntN(len(all))], Block: 1 << 30}
		}
	})
	readers := map[string]func() error{
		"backlog": func() error { return errors.Join(errOf(f.Backlog(ctx)), f.Check(ctx)) },
		"events": func() error {
			return errors.Join(errOf(f.Events(ctx, 0, 100)), errOf(f.EventsOf(ctx, "partner", 0, 100)))
		},
		"list":   func() error { return errOf(f.ListAll(ctx, Filter{Limit: 50})) },
		"search": func() error { return errOf(f.List(ctx, Filter{Search: Search{Recipient: one.Request.Recipient}})) },
		"link":   func() error { return f.ExpectLink(ctx, protocol.Ashgrove, link, "it lacks a link", nil) },
		"keys":   func() error { return errOf(f.Directory(ctx, 0)) },
		"proof":  func() error { return f.CheckWhole(ctx) },
		"statement": func() error {
			return errOf(f.Entries(ctx, ok(f.BatchesAround(ctx, transfer.Period{From: time.Now(), To: time.Now()}))))
		},
		"find": func() error {
			err := errOf(f.FindByKey(ctx, one.Account, one.Key))
			if errors.Is(err, ErrNotFound) && one.Key != "unknown" {
				r.Errorf("the key %s was acknowledged, and is not found", one.Key)
			}
			return err
		},
	}
	name := slices.Sorted(maps.Keys(readers))[draw.IntN(len(readers))]
	r.try(name, readers[name])
}

// finish has one more replica pay the rest. All that was acknowledged has then succeeded.
func (r *race) finish(location string) {
	if r.Failed() {
		return
	}
	routes := ok(r.open(r.Context(), location))
	defer routes[0].Close()
	for route, f := range routes {
		f.eventually(func() (err error) { f.term, err = f.Lease(r.Context(), "last", time.Hour); return err })
		f.is(f.catchUp(r.Context()), nil)
		err := r.pay(f, route)
		for err == nil {
			err = r.pay(f, route)
		}
		f.is(errors.Join(err, f.MergeIndexes(r.Context())), ErrNoBatch)
		own := slices.DeleteFunc(slices.Clone(r.acked), func(one accepted) bool { return one.route != route })
		for some := range slices.Chunk(mapped(own, func(one accepted) Submission { return one.Submission }), 500) {
			for _, again := range f.accept(some...) {
				f.equal([]any{again.IsRepeat, again.Payment.Status}, []any{true, payments.Succeeded})
			}
		}
		f.is(f.CheckWhole(r.Context()), nil)
	}
}
