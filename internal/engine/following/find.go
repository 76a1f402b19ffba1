package following

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/transfer"
)

// otherRouteWait is how long Find waits for each route but the Follower's own.
const otherRouteWait = 5 * time.Second

// Find is Status for a transaction of any route. It names the route of which its answer is.
func (c *Follower) Find(ctx context.Context, tx common.Hash) (route string, _ []transfer.Transfer, _ error) {
	transfers, own := c.Status(ctx, tx)
	if !errors.Is(own, reading.ErrUnknown) && !errors.Is(own, reading.ErrCannotTell) {
		return c.Route.Name, transfers, own
	}
	type answer struct {
		route     string
		transfers []transfer.Transfer
		err       error
	}
	ctx, cancel := context.WithTimeout(ctx, otherRouteWait)
	defer cancel()
	answers := make(chan answer, len(c.Network))
	for _, route := range c.Network {
		if route.Name == c.Route.Name {
			continue
		}
		go func() {
			found := answer{route: route.Name}
			var other *Follower
			if other, found.err = c.on(route); found.err == nil {
				found.transfers, found.err = other.Status(ctx, tx)
			}
			answers <- found
		}()
	}
	var unchecked []string
	for range len(c.Network) - 1 {
		if found := <-answers; found.err == nil {
			return found.route, found.transfers, nil
		} else if !errors.Is(found.err, reading.ErrUnknown) {
			unchecked = append(unchecked, found.route)
		}
	}
	if slices.Sort(unchecked); len(unchecked) > 0 {
		own = fmt.Errorf("%w\nThat is said of the route %s. It could not be sought on %s, whose nodes are not listed or do not answer",
			own, c.Route.Name, strings.Join(unchecked, ", "))
	}
	return c.Route.Name, nil, own
}
