package monitor_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/internal/chain/version1/version1test"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// oldData is a folder that the monitor of release 0.1.0 wrote. It has an answered loss, and an open forgery.
// The files *-arguments.hex beside it have the constructors' arguments of its bridge.
const oldData = "testdata/version1"

func oldMemory[T any]() T {
	var file struct {
		Content T `json:"content"`
	}
	must.Do(json.Unmarshal(must.Get(os.ReadFile(filepath.Join(oldData, "memory.json"))), &file))
	return file.Content
}

func hexFile(path string) []byte {
	return common.FromHex(strings.TrimSpace(string(must.Get(os.ReadFile(path)))))
}

// oldCall encodes a call that only version 1 has.
func oldCall(signature string, words ...[]byte) []byte {
	call := crypto.Keccak256([]byte(signature))[:4]
	for _, word := range words {
		call = append(call, common.LeftPadBytes(word, common.HashLength)...)
	}
	return call
}

// startTakeover returns a world whose ends wait for a closed bridge of version 1. Its monitor has started on oldData.
func startTakeover(t *testing.T) *world {
	t.Parallel()
	w, chosen := blank(t), [2]bridge.Settings{settings(ashgrove), settings(brindle)}
	old := oldMemory[struct {
		Deployment protocol.Deployment `json:"deployment"`
	}]().Deployment
	for _, side := range protocol.Sides {
		l := w.ledgers[side]
		w.ends[side] = old.End(side)
		l.Submit(evmtest.Creation(admin, append(common.FromHex(bindings.DollarTokenMetaData.Bin), dollar.PackConstructor(admin)...)))
		l.Submit(evmtest.Tx{Effect: func(world *state.StateDB) { world.SetNonce(admin, 1+uint64(side), 0) }})
		l.Submit(evmtest.Creation(admin, slices.Concat(
			hexFile("../../../contracts/test/version1/"+side.Contract()+".hex"), hexFile("testdata/"+side.Contract()+"-arguments.hex"))))
		w.fund(side, 1_000)
		w.mine(side)
		chosen[side].Inherited.Governance = must.Get(bridge.View(t.Context(), w.nodes[side], w.ends[side].Bridge, l.Tip().Hash, vault.PackGovernance(), vault.UnpackGovernance))
	}
	w.create(chosen)
	for side, l := range w.ledgers {
		w.ends[side].DeployedAt = l.Tip().Number
	}
	w.memory = must.Get(monitor.Load(oldData, w.deployment()))
	w.restart()
	w.call(ashgrove, admin, w.ends[ashgrove].Token, dollar.PackMint(user, wide(1e9*unit)))
	w.depositInVersion1(1_000_000 * unit)
	for _, side := range protocol.Sides {
		w.timelocked(side, w.ends[side].Version1, oldCall("close(address)", w.ends[side].Custodian[:]))
	}
	w.run(30 * time.Second)
	return w
}

// depositInVersion1 has the effect of a deposit and its mint on the two tokens.
func (w *world) depositInVersion1(amount protocol.Amount) {
	w.call(ashgrove, user, w.ends[ashgrove].Token, dollar.PackTransfer(w.ends[ashgrove].Version1, wide(amount)))
	w.call(brindle, w.ends[brindle].Version1, w.ends[brindle].Token, dollar.PackMint(user, wide(amount)))
}

func (w *world) submitTakeover(side protocol.Side) {
	old := w.ends[side].Version1
	signatures := w.endorse(side, old, oldCall("handoverDigest()"))
	w.call(side, admin, old, oldCall("handOver(bytes)", []byte{common.HashLength}, []byte{byte(len(signatures))}, signatures))
}

func (w *world) wantPhase(side protocol.Side, want bridge.Phase) {
	w.Helper()
	if got := w.status(side).InPhase(); got != want {
		w.Fatalf("the %s is %s", side.Contract(), got)
	}
}

func TestTheFilesOfVersion1AreKeptWhole(t *testing.T) {
	w, dir := startTakeover(t), t.TempDir()
	must.Do(os.CopyFS(dir, os.DirFS(oldData)))
	old := oldMemory[monitor.Memory]()
	if w.wantCalm(); len(old.Incidents.Open) == 0 || old.Bookmarks[brindle].Nudged == 0 || w.memory.Bookmarks[brindle].Nudged != old.Bookmarks[brindle].Nudged {
		t.Fatalf("%+v became %+v", old, w.memory)
	}
	w.restart()
	memory, again := w.monitor.Memory(), old.Incidents.Open[0]
	again.Details = append(again.Details, strings.Repeat("The new bridge has a finding in the same block. ", 9))
	memory.Incidents.Open = []judge.Finding{again}
	must.Get(monitor.Save(dir, w.deployment(), memory))

	var kept any
	if must.Do(json.Unmarshal(must.Get(monitor.Load(dir, w.deployment())).Version1, &kept)); !reflect.DeepEqual(kept, oldMemory[any]()) {
		t.Errorf("the old memory has become %v", kept)
	}
	for _, name := range must.Get(fs.Glob(os.DirFS(oldData), "evidence/*")) {
		if !bytes.Equal(must.Get(os.ReadFile(filepath.Join(dir, name))), must.Get(os.ReadFile(filepath.Join(oldData, name)))) {
			t.Errorf("%s has changed", name)
		}
	}
	if _, err := monitor.Load(oldData, deployment); err == nil {
		t.Error("a bridge that took nothing over has opened them")
	}
}

func TestATakeoverPausesNothing(t *testing.T) {
	t.Parallel()
	for _, first := range protocol.Sides {
		for _, lags := range [][2]time.Duration{{0, 0}, {10 * time.Minute, 0}, {0, 10 * time.Minute}} {
			t.Run(fmt.Sprint(first, lags), func(t *testing.T) {
				w := startTakeover(t)
				w.nodes[ashgrove].Lag, w.nodes[brindle].Lag = lags[ashgrove], lags[brindle]
				w.depositInVersion1(2_000_000 * unit)
				w.run(time.Minute)
				for _, side := range []protocol.Side{first, first.Other()} {
					w.submitTakeover(side)
					w.nextBlock(side)
					w.wantPhase(side, bridge.Open)
					w.nextBlock(side)
					w.ledgers[side].Reorg(2, false) // The handover is undone, and made again.
					w.run(15 * time.Second)
					w.submitTakeover(side)
					w.run(time.Minute)
					w.wipe()
					w.run(15 * time.Second)
				}
				w.nodes[ashgrove].Lag, w.nodes[brindle].Lag = 0, 0
				w.run(7 * time.Minute)
				if w.wantCalm(); len(w.found)+len(w.suspicions) > 0 || w.status(ashgrove).Cursors[0].Count == 0 || w.status(brindle).Cursors[0].Count == 0 {
					t.Errorf("nothing was delivered, or the monitor found %v and suspected %+v", w.found, w.suspicions)
				}
				w.drain(1)
				w.wantPaused(25*time.Second, judge.Unexplained)
			})
		}
	}
}

func TestATheftIsPausedWhileOnlyOneEndIsTakenOver(t *testing.T) {
	t.Parallel()
	for _, side := range protocol.Sides {
		steal := func(w *world, from common.Address) {
			w.call(side, from, w.ends[side].Token, [2][]byte{dollar.PackTransfer(robber, wide(1)), dollar.PackMint(robber, wide(1))}[side])
		}
		for name, c := range map[string]struct {
			happen func(*world)
			why    judge.Kind
		}{
			"from the old end just before": {func(w *world) { steal(w, w.ends[side].Version1); w.submitTakeover(side) }, judge.Shortfall},
			"from the new end just after":  {func(w *world) { w.submitTakeover(side); steal(w, w.ends[side].Custodian) }, judge.Unexplained},
			"from the end that has yet to hand over": {func(w *world) {
				w.submitTakeover(side.Other())
				w.run(time.Minute)
				steal(w, w.ends[side].Version1)
			}, judge.Shortfall},
			"by a forgery": {func(w *world) {
				w.submitTakeover(side)
				w.deliver(side, [3][]protocol.Entry{{w.loot(side, 900*unit)}})
			}, judge.Forgery},
		} {
			t.Run(fmt.Sprint(side, " ", name), func(t *testing.T) {
				w := startTakeover(t)
				c.happen(w)
				w.nextBlock(side)
				w.wantPaused(25*time.Second, c.why)
			})
		}
	}
}

// The token limits each transfer, so the dollars reach the Escrow in pieces.
func TestATakeoverInSeveralTransactionsIsWatched(t *testing.T) {
	t.Parallel()
	for _, theft := range []string{"none", "a drain", "a drain that a gift hides"} {
		t.Run(theft, func(t *testing.T) {
			w := startTakeover(t)
			w.quiet = true
			w.ledgers[ashgrove].LimitTransfers(w.ends[ashgrove].Token, uint64(1_000_000*unit/250))
			w.submitTakeover(brindle)
			w.submitTakeover(ashgrove)
			w.run(time.Minute)
			w.wantPhase(ashgrove, bridge.Waiting)
			switch w.wantCalm(); theft {
			case "a drain":
				w.drain(1)
				w.wantPaused(25*time.Second, judge.Shortfall)
			case "a drain that a gift hides": // Bug monitor-50.
				w.gift(unit)
				w.drain(unit)
				w.run(7 * time.Minute)
				w.wantAlert(monitor.Suspicious, ashgrove)
			default:
				for range 4 {
					w.submitTakeover(ashgrove)
					w.wipe()
					w.run(2 * time.Minute)
				}
				w.wantPhase(ashgrove, bridge.Open)
				if w.wantCalm(); len(w.found)+len(w.suspicions) > 0 {
					t.Errorf("it found %v, and suspected %+v", w.found, w.suspicions)
				}
			}
		})
	}
}

func TestTheDebtsOfAVaultThatHasYetToHandOverAreClaims(t *testing.T) {
	for _, loss := range []protocol.Amount{0, 1} {
		old := version1test.New(t, user)
		old.SendOld(protocol.Deposits, user, version1.Payment{To: user, Amount: 100 * unit})
		old.RelayOld()
		old.SendOld(protocol.Payouts, user, version1.Payment{To: blocked, Amount: 30 * unit})
		old.Issue(dollar.PackBlacklist(blocked))
		old.RelayOld()
		old.Close()
		old.HandOverOld(brindle)
		old.Ashgrove.SetBalance(old.Old.Ashgrove.Token, old.Old.Ashgrove.Bridge, uint64(100*unit-loss))
		m := monitor.New(monitor.DefaultConfig(), old.Deployment, [2]ethrpc.Client{old.Ashgrove, old.Brindle}, pauseKey, monitor.Memory{})
		for range 5 {
			old.Ashgrove.Pass(1)
			_ = m.Step(t.Context(), time.Unix(int64(old.Ashgrove.Tip().Time), 0)) // This bridge does not let the key pause.
		}
		if open := m.Memory().Incidents.Open; len(open) != int(loss) || (loss > 0 && open[0].Kind != judge.Shortfall) {
			t.Errorf("after a loss of %s, the findings are %+v", loss, open)
		}
	}
}
