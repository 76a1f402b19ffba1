package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"trestle.example/trestle/internal/plumbing/service"
)

const (
	// So many retries begin at each asideEvery, and two more for each that is taken.
	asideEvery, asideAtOnce = time.Second, 16
	// subjectsAtOnce is how many of one request's subjects are tried side by side.
	subjectsAtOnce = 32
	// While the receiver takes nothing, few requests have their subjects tried alone.
	probeEvery, probesAtOnce = 5 * time.Second, 4
	// Each request that is set aside while others are taken looks like an outage that has ended, and would have all tried again.
	hastenEvery, hasteningsAtOnce = 10 * time.Second, 4
)

// retrier tries again what is aside. No retry waits for another's answer.
type retrier struct {
	*Sender
	keeper Keeper
	// slots are half of the connections, so retries that time out delay no new request.
	slots  *semaphore.Weighted
	probes *rate.Limiter

	mu         sync.Mutex
	ended      map[int64]error // by place, until the keeper is told
	quietUntil time.Time       // as a Retry-After has asked
}

// retryAside runs until ctx ends.
func (s *Sender) retryAside(ctx context.Context, keeper Keeper) {
	most := max(s.config.Connections/2, 1)
	r := &retrier{
		Sender: s, keeper: keeper, ended: map[int64]error{},
		slots: semaphore.NewWeighted(int64(most)), probes: rate.NewLimiter(rate.Every(probeEvery), probesAtOnce),
	}
	var running sync.WaitGroup
	defer running.Wait()
	isOpen, again := map[int64]bool{}, service.NewWake()
	var beganAt time.Time
	hastenings := rate.NewLimiter(rate.Every(hastenEvery), hasteningsAtOnce)
	service.Loop(ctx, s.log.With("task", "aside"), again, asideEvery, func(ctx context.Context) error {
		taken, err := r.record(ctx, isOpen)
		if err == nil && s.mayBeBack.Load() && hastenings.Allow() {
			s.mayBeBack.Store(false)
			err = keeper.Hasten(ctx)
		}
		room := 2 * taken
		if time.Since(beganAt) >= asideEvery {
			room, beganAt = room+asideAtOnce, time.Now()
		}
		limit := min(len(isOpen)+room, most)
		if err != nil || limit == len(isOpen) {
			return err
		}
		due, err := keeper.Due(ctx, limit)
		for _, kept := range due {
			if !isOpen[kept.Place] && len(isOpen) < limit {
				isOpen[kept.Place] = true
				running.Go(func() {
					err := r.retry(ctx, kept)
					r.mu.Lock()
					defer r.mu.Unlock()
					if r.ended[kept.Place] = err; err == nil {
						again.Poke()
					}
				})
			}
		}
		return err
	})
}

// record tells the keeper of the retries that have ended, and counts those that were taken.
func (r *retrier) record(ctx context.Context, isOpen map[int64]bool) (int, error) {
	r.mu.Lock()
	ended := r.ended
	r.ended = map[int64]error{}
	r.mu.Unlock()
	var taken, failed []int64
	for place, err := range ended {
		if delete(isOpen, place); err == nil {
			taken = append(taken, place)
		} else {
			failed = append(failed, place)
		}
	}
	if len(ended) == 0 {
		return 0, nil
	} else if len(failed) > 0 {
		r.log.Warn("requests that are set aside still fail", "error", ended[failed[0]])
	}
	return len(taken), r.keeper.Tried(ctx, taken, failed)
}

// retry sends a request as it was. If that fails, or it is over a max_body_bytes that has been lowered, each subject is tried alone.
func (r *retrier) retry(ctx context.Context, kept Kept) error {
	var whole request
	if err := json.Unmarshal(kept.Request, &whole); err != nil {
		return err
	}
	if !whole.IsDivided && (len(whole.Body) <= r.config.MaxBodyBytes || len(whole.Subjects) == 1) {
		if err := r.send(ctx, &whole); !mayBeItsFault(err) || !r.mayDivide(&whole) {
			return err
		}
	}
	return r.divide(ctx, kept.Place, &whole)
}

func (r *retrier) mayDivide(whole *request) bool {
	return slices.Min(whole.Subjects) != slices.Max(whole.Subjects) && (r.asideInARow.Load() == 0 || r.probes.Allow())
}

// divide tries each subject of a request alone. The request stays whole unless one is taken, so an outage does not change it.
func (r *retrier) divide(ctx context.Context, place int64, whole *request) error {
	var body struct{ Events []json.RawMessage }
	if err := json.Unmarshal(whole.Body, &body); err != nil {
		return err
	}
	events := make([]Event, len(body.Events))
	for i, text := range body.Events {
		events[i] = Event{Subject: whole.Subjects[i], JSON: text}
	}
	groups := r.config.group(events)
	if r.config.Connections == 1 { // They keep their order.
		groups = [][]Event{events}
	}
	failures := make([]error, len(groups))
	var sending errgroup.Group
	sending.SetLimit(subjectsAtOnce)
	for i, group := range groups {
		sending.Go(func() error {
			failures[i] = r.send(ctx, r.config.pack(Round{Salt: whole.ID, Events: group})...)
			return failures[i]
		})
	}
	failure := sending.Wait()
	var left Round
	for i, group := range groups {
		if failures[i] != nil {
			left.Events = append(left.Events, group...)
		}
	}
	if failure == nil || len(left.Events) == len(events) {
		return failure
	}
	rest := (&Config{MaxBodyBytes: math.MaxInt}).pack(left)[0]
	rest.ID, rest.IsDivided = whole.ID, true // The IDs of its parts depend on this one.
	return errors.Join(failure, r.keeper.Shrink(ctx, rest.kept(place)))
}

// send sends some requests in turn, until one fails. That one keeps its slot for a while, which spares a receiver that is down.
func (r *retrier) send(ctx context.Context, requests ...*request) error {
	if err := r.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	for _, one := range requests {
		for r.keepQuiet(0) > 0 && ctx.Err() == nil {
			service.Sleep(ctx, r.keepQuiet(0))
		}
		if err := r.attempt(ctx, one, context.Context.Err); err != nil {
			r.keepQuiet(retryAfter(err))
			time.AfterFunc(asideEvery, func() { r.slots.Release(1) })
			return err
		}
	}
	r.slots.Release(1)
	return nil
}

// keepQuiet lets no retry begin for at least some time, and returns for how long none may.
func (r *retrier) keepQuiet(least time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	wait := max(r.quietUntil.Sub(now), min(least, maxRetryAfter), 0)
	r.quietUntil = now.Add(wait)
	return wait
}
