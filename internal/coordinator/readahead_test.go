package coordinator

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/chain/chaintest"
	"trestle.example/trestle/protocol"
)

func TestDeliveriesGoOnWhileTheNewestLogsArrive(t *testing.T) {
	for name, c := range map[string]struct {
		failure error
		queries int
	}{"and are asked for once": {nil, 1}, "or fail to": {errors.New("timeout"), 2}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, protocol.Deposits, false)
			w.source = chaintest.New(protocol.Deposits, chain.Rules{Depths: [3]uint64{2, 2, 2}, CheckpointSize: 4})
			options, arrived := w.courier.options, make(chan struct{}, 1)
			options.Source, options.LogsArrived = w.source, func() { arrived <- struct{}{} }
			w.courier = NewCourier(options)
			w.mine(4, small, small, small, small)
			w.sign(0, 1, 2)
			w.expect("0: [8 0 0]")

			w.mine(1, small)
			queries, release := 0, make(chan struct{})
			w.source.TamperLogs = func(_ ethereum.FilterQuery, logs []types.Log) ([]types.Log, error) {
				<-release
				if queries++; queries == 1 {
					return logs, c.failure
				}
				return logs, nil
			}
			w.land(true, 2)
			w.expect("1: [4 0 0]")

			close(release)
			<-arrived
			w.expect()
			if height := w.courier.follower.Mirror().Height(); height != 5 || queries != c.queries {
				t.Errorf("the mirror is at block %d after %d queries, want block 5 after %d", height, queries, c.queries)
			}
		})
	}
}
