package monitor_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// releaseEarly releases a burn on 2 of its 6 confirmations. It must be called just after a block of Ashgrove.
func (w *world) releaseEarly() {
	w.idle = true
	w.run(10 * time.Second)
	w.call(brindle, user, w.ends[brindle].Bridge, minter.PackBurn(bindings.IMinterBurn{Recipient: user, Amount: wide(1_500 * unit), ChainId: common.Big1}))
	w.run(time.Second)
	before := w.status(ashgrove).Cursors[1].Count
	w.relay(ashgrove, [3]uint32{3, 1, 12})
	w.run(time.Second)
	if w.idle = false; w.status(ashgrove).Cursors[1].Count == before {
		w.Fatal("the burn was not released")
	}
}

func TestAnEarlyReleaseWhileANodeIsLostIsReported(t *testing.T) {
	t.Parallel()
	for _, lost := range protocol.Sides {
		for _, isStuck := range []bool{false, true} {
			t.Run(fmt.Sprint(lost, " stuck=", isStuck), func(t *testing.T) {
				w := start(t)
				if w.nodes[lost].Down = !isStuck; isStuck {
					w.nodes[lost].Lag = time.Hour
				}
				w.releaseEarly()
				w.run(13 * time.Second)
				w.nodes[lost].Down, w.nodes[lost].Lag = false, 0
				w.run(7 * time.Minute) // until the release is final
				if lost == brindle {   // The monitor saw the release as it was made.
					w.wantPaused(0, judge.Premature)
				} else {
					w.wantAlert(monitor.Suspicious, ashgrove)
				}
			})
		}
	}
}

func TestASuspicionOutlastsARestart(t *testing.T) {
	w := start(t)
	w.stop()
	w.releaseEarly()
	w.run(7 * time.Minute)
	for range 2 {
		w.restart()
		w.run(30 * time.Second)
		w.wantAlert(monitor.Suspicious, ashgrove)
	}
}

func TestAHiddenLossIsFoundWhileTheOtherLedgersNodeIsDown(t *testing.T) {
	w := start(t)
	w.nodes[brindle].Down = true
	w.gift(1_000 * unit)
	w.drain(10 * unit)
	if w.run(8 * time.Minute); !w.status(ashgrove).Paused || !w.found[judge.Unexplained] {
		t.Fatalf("the Vault is not paused for the loss: %v", w.found)
	}
}

func TestACoveredLossWithoutALogInAShortAbsenceIsFound(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*world, func()){
		"a restart": interruptions["a restart"],
		"a lost node": func(w *world, meanwhile func()) {
			w.nodes[ashgrove].Down = true
			meanwhile()
			w.nodes[ashgrove].Down = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.nodes[ashgrove].Hide = func(log types.Log) bool { return log.Address == w.ends[ashgrove].Token }
			interrupt(w, func() {
				w.drain(10 * unit)
				w.run(24 * time.Second)
				w.gift(10 * unit)
				w.run(24 * time.Second)
			})
			w.wantPaused(7*time.Minute, judge.Unexplained)
		})
	}
}

func TestAFindingAboutThePresentOutlastsARestartWithoutANode(t *testing.T) {
	w := start(t)
	w.stop()
	w.memory.Incidents.Open = []judge.Finding{{Kind: judge.Shortfall, Side: ashgrove, Cures: w.status(ashgrove).Cures}}
	w.nodes[brindle].Down = true
	w.restart()
	if w.run(13 * time.Second); !w.status(ashgrove).Paused {
		t.Fatalf("the Vault runs, and the findings are %v", w.findings())
	}
}

// lockableKey is a key in a KMS that can be disabled.
type lockableKey struct {
	keys.Key
	isLocked bool
}

func (k *lockableKey) Sign(digest common.Hash) ([crypto.SignatureLength]byte, error) {
	if k.isLocked {
		return [crypto.SignatureLength]byte{}, errors.New("the key is disabled")
	}
	return k.Key.Sign(digest)
}

func TestAKeyThatCannotSignRaisesAnAlertBeforeItIsNeeded(t *testing.T) {
	w, key := start(t), &lockableKey{Key: pauseKey}
	w.monitor = monitor.New(w.config, deployment, [2]ethrpc.Client{w.nodes[ashgrove], w.nodes[brindle]}, key, w.monitor.Memory())
	for _, key.isLocked = range []bool{false, true, false} {
		w.run(31 * time.Second)
		if err := w.monitor.NotReady(w.now); w.fires(monitor.CannotSign, brindle) != key.isLocked || (err != nil) != key.isLocked {
			t.Fatalf("locked is %t, readiness is %v, and the alerts are %+v", key.isLocked, err, w.monitor.Alerts(w.now))
		}
	}
}
