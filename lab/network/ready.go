package network

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	probeTimeout  = 2 * time.Second
	probeInterval = 100 * time.Millisecond
	reportEvery   = 3 * time.Second
	optionalGrace = 15 * time.Second
)

// Ready returns nil if the member answers and has caught up, and otherwise says why not.
func (p *Plan) Ready(ctx context.Context, m Member) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if m.IsNode() {
		status, err := p.Control(m).Status(ctx)
		if err == nil && !status.Ready {
			return fmt.Errorf("catching up, at block %d", status.Head.Number)
		}
		return err
	}
	if m.Role == Database {
		return askReady(ctx, m.ControlURL()+"/readyz")
	}
	for _, name := range p.Scenario.RouteNames() {
		if err := askReady(ctx, m.ControlURL()+"/readyz/"+name); err != nil && !strings.Contains(err.Error(), "stands still") { // It serves all the same.
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func askReady(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 300))
		return errors.New(strings.Join(strings.Fields(string(reason)), " "))
	}
	return nil
}

// AwaitReady returns once each of the members has been seen ready. Meanwhile it says what it is waiting for.
func (p *Plan) AwaitReady(ctx context.Context, members []Member, progress func(line string)) error {
	waiting, reported := members, time.Now()
	for {
		var first error
		if waiting, first = p.unready(ctx, waiting); len(waiting) == 0 {
			return nil
		}
		state := fmt.Sprintf("%d of %d processes are ready; waiting for %s: %v",
			len(members)-len(waiting), len(members), waiting[0].Name, first)
		if time.Since(reported) > reportEvery {
			progress(state)
			reported = time.Now()
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %s", ctx.Err(), state)
		case <-time.After(probeInterval):
		}
	}
}

// AwaitUsable is AwaitReady, but gives the optional members only a little longer than the rest.
func (p *Plan) AwaitUsable(ctx context.Context, members []Member, progress func(line string)) error {
	if err := p.AwaitReady(ctx, slices.DeleteFunc(slices.Clone(members), Member.IsOptional), progress); err != nil {
		return err
	}
	grace, cancel := context.WithTimeout(ctx, optionalGrace)
	defer cancel()
	optional := slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return !m.IsOptional() })
	if err := p.AwaitReady(grace, optional, progress); err != nil && ctx.Err() == nil {
		progress("going on without all of the API: " + err.Error())
	}
	return ctx.Err()
}

// unready returns the members that are not ready, and the reason of the first.
func (p *Plan) unready(ctx context.Context, members []Member) (waiting []Member, first error) {
	reasons := make([]error, len(members))
	var probing sync.WaitGroup
	for i, m := range members {
		probing.Go(func() { reasons[i] = p.Ready(ctx, m) })
	}
	probing.Wait()
	for i, reason := range reasons {
		if reason != nil {
			waiting = append(waiting, members[i])
			if first == nil {
				first = reason
			}
		}
	}
	return waiting, first
}
