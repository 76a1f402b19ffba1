package client

import (
	"math/big"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/protocol"
)

// Bug outside-26. Two signers are down, and a third gives another head from 2.5 s after the question. The nodes make a block each second.
func TestAnAnswerFollowsSoonAfterARestartedSignerHasAHead(t *testing.T) {
	t.Parallel()
	const back = 2500 * time.Millisecond
	for name, c := range map[string]struct {
		first, then      uint64
		earliest, latest time.Duration
		maxReadings      int64
	}{
		"it has read a block":           {0, 100, back, back + 2*recheckEvery, 5},
		"it is ahead of the nodes":      {0, 108, 8 * time.Second, 9 * time.Second, 5},
		"it overstated, and had a head": {1 << 20, 100, clockKeeps, clockKeeps + 2*recheckEvery, 2},
	} {
		t.Run(name, func(t *testing.T) {
			first, then := heardFrom(t, 100, 100, c.first), heardFrom(t, 100, 100, c.then)
			synctest.Test(t, func(t *testing.T) {
				var readings atomic.Int64
				began := time.Now()
				clock := &signersClock{ask: func() feed.Lead { return feed.Lead{IsWitnessed: true} }, askHeads: func() *feed.Heads {
					if readings.Add(1); time.Since(began) < back {
						return first
					}
					return then
				}}
				var question absence
				for ; time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
					block := 100 + uint64(time.Since(began)/time.Second)
					header := ethrpc.Header{Number: block, Hash: common.BigToHash(new(big.Int).SetUint64(block)), Time: uint64(time.Now().Unix())}
					at := &endpoint{clock: clock, view: &ethrpc.View{Block: header}}
					if proved, _ := question.showsCurrent(views{at, at}, protocol.Sides[:]...); proved {
						break
					}
				}
				if took := time.Since(began); took < c.earliest || took > c.latest || readings.Load() > c.maxReadings {
					t.Errorf("the answer took %s and %d readings, want %s to %s and at most %d", took, readings.Load(), c.earliest, c.latest, c.maxReadings)
				}
				time.Sleep(time.Second) // A reading may be under way.
			})
		})
	}
}
