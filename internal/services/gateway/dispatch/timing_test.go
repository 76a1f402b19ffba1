package dispatch

import (
	"testing"
	"time"

	"trestle.example/trestle/internal/services/gateway/store"
)

func TestOnlyGasLimitsWhatIsSealedForALedgerThatKeepsUp(t *testing.T) {
	const blockTime, gas = 12 * time.Second, 300_000_000
	for _, c := range []struct {
		queue  store.Queue
		flying flight
		isBusy bool
	}{
		{store.SponsoredDeposits, flight{120, 3_600, blockTime}, false},
		{store.Deposits, flight{96, 48_000, blockTime}, false},
		{store.SponsoredDeposits, flight{400, 12_000, blockTime}, true},
		{store.SponsoredDeposits, flight{120, 3_600, 2 * blockTime}, true},
		{store.SponsoredDeposits, flight{3, 90, time.Hour}, false},
	} {
		if packings[c.queue].isBusy(c.flying, blockTime, gas) != c.isBusy {
			t.Errorf("%s with %+v in flight: busy is not %v", c.queue, c.flying, c.isBusy)
		}
	}
}
