package coordinator

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

func TestACoordinatorThatFallsBehindSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, protocol.Payouts, false)
		driver := NewDriver(feed.Reader{}, nil, w.relayer.options)
		w.mineSigned(1, small)
		w.destination.Refuse = func(*types.Transaction) error {
			driver.Wake() // The next block arrives while the node is still answering.
			time.Sleep(11 * time.Second)
			return nil
		}
		driver.relayer = w.relayer
		if err := driver.step(t.Context()); err != nil || !errors.Is(driver.Err(), service.ErrBehind) {
			t.Fatalf("after a slow step that ended with %v, the trouble is %v", err, driver.Err())
		}
		if err := errors.Join(driver.step(t.Context()), driver.Err()); err != nil {
			t.Fatalf("after catching up: %v", err)
		}
	})
}
