package dispatch

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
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
		{store.SponsoredDeposits, flight{500, 15_000, blockTime}, true},
		{store.SponsoredDeposits, flight{120, 3_600, 2 * blockTime}, true},
		{store.SponsoredDeposits, flight{3, 90, time.Hour}, false},
	} {
		room := new(ration).room(ethrpc.Header{Number: 1, MaxGas: gas, BaseFee: common.Big1}, 500, packings[c.queue].work.Osaka, c.flying.payments)
		if (packings[c.queue].isBusy(c.flying, blockTime) || room == 0) != c.isBusy {
			t.Errorf("%s with %+v in flight: busy is not %v", c.queue, c.flying, c.isBusy)
		}
	}
}

func TestShortBatchesLeaveHalfOfABlockWhoseTimeIsNotKnown(t *testing.T) {
	for _, c := range []struct {
		blockGas        uint64
		blockTime, want time.Duration
	}{
		{3_000_000, time.Hour, 1500 * time.Millisecond},
		{3_000_000, time.Second, 400 * time.Millisecond},
		{60_000_000, time.Hour, 400 * time.Millisecond},
		{100_000, time.Hour, maxTimedBlock},
		{0, 0, 400 * time.Millisecond},
	} {
		now := time.Unix(1_800_000_000, 0)
		if got := now.Sub(packings[store.Deposits].pacedFor(ethrpc.Header{MaxGas: c.blockGas}, c.blockTime).cutOff(now, now, c.blockTime)); got != c.want {
			t.Errorf("blocks of %d gas, %s apart: a short batch waits %s, want %s", c.blockGas, c.blockTime, got, c.want)
		}
	}
}
