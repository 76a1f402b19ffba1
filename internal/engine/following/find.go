package following

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Find gives the Follower's own route a head start, and then waits a while for each of the others.
const headStart, otherRouteWait = time.Second, 5 * time.Second

type finding struct {
	route     string
	transfers []transfer.Transfer
	err       error
}

// mayBeElsewhere reports whether another route could have what this one has not found.
func (f finding) mayBeElsewhere() bool {
	if unknown, ok := errors.AsType[*reading.UnknownError](f.err); ok && unknown.Ran != nil {
		return unknown.Ran.Ledger == protocol.Ashgrove.String()
	}
	return errors.Is(f.err, reading.ErrUnknown) || errors.Is(f.err, reading.ErrCannotTell)
}

// Find is Status for a transaction of any route. It names the route of which its answer is.
func (c *Follower) Find(ctx context.Context, tx common.Hash) (route string, _ []transfer.Transfer, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	findings := make(chan finding, len(c.Network))
	go func() {
		transfers, err := c.Status(ctx, tx)
		findings <- finding{c.Route.Name, transfers, err}
	}()
	askOthers := sync.OnceFunc(func() {
		for _, route := range c.Network {
			if route.Name != c.Route.Name {
				go func() { findings <- c.findOn(ctx, route, tx) }()
			}
		}
	})
	defer time.AfterFunc(headStart, askOthers).Stop()

	var own error
	var unchecked []string
	for range len(c.Network) {
		switch found := <-findings; {
		case found.err == nil || (found.route == c.Route.Name && !found.mayBeElsewhere()):
			return found.route, found.transfers, found.err
		case found.route == c.Route.Name:
			own = found.err
			askOthers()
		case !errors.Is(found.err, reading.ErrUnknown):
			unchecked = append(unchecked, fmt.Sprintf("It could not be sought on %s: %v", found.route, found.err))
		}
	}
	if slices.Sort(unchecked); len(unchecked) > 0 {
		own = fmt.Errorf("%w\nThat is said of the route %s.\n%s", own, c.Route.Name, strings.Join(unchecked, "\n"))
	}
	return c.Route.Name, nil, own
}

func (c *Follower) findOn(ctx context.Context, route protocol.Route, tx common.Hash) finding {
	ctx, cancel := context.WithTimeout(ctx, otherRouteWait)
	defer cancel()
	other, err := c.on(route)
	if err != nil {
		return finding{route: route.Name, err: err}
	}
	transfers, err := other.Status(ctx, tx)
	return finding{route.Name, transfers, err}
}
