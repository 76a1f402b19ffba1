package monitor_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/testrig/thirdparty"
	"trestle.example/trestle/protocol"
)

var circle = common.Address{0x15}

// startWithIssuer returns a world that mints Circle's FiatToken, and a function by which the issuer, who is a minter too, calls that.
func startWithIssuer(t *testing.T, tag protocol.FinalityTag) (_ *world, issue func(function string, arguments ...any)) {
	t.Parallel()
	w, contracts := blank(t), thirdparty.ForTest(t)
	token, setup := contracts.USDC(circle, 0)
	w.ends[brindle].Token = token
	for _, tx := range setup {
		genesis := w.ledgers[brindle].Tip()
		must.Do(must.Get(w.ledgers[brindle].Apply(genesis.Header, genesis.State, tx.From(circle))).Err)
	}
	w.deploy(ashgrove, protocol.NoTag)
	w.deploy(brindle, tag)
	w.tagLag = 12
	issue = func(function string, arguments ...any) {
		w.call(brindle, circle, token, contracts.FiatToken.Pack(function, arguments...))
	}
	issue("configureMinter", w.ends[brindle].Custodian, wide(1e9*unit))
	w.call(brindle, user, token, dollar.PackApprove(w.ends[brindle].Custodian, wide(1e9*unit)))
	w.restart()
	w.run(12 * 12 * time.Second)
	if w.status(ashgrove).Cursors[0].Count == 0 || w.books(brindle).Held.Sign() == 0 {
		t.Fatal("transfers have not gone both ways")
	}
	w.wantCalm()
	return w, issue
}

func TestAnotherMintersMintPausesTheBridgeUntilARebook(t *testing.T) {
	t.Parallel()
	for name, mint := range map[string]func(*world, func(string, ...any)){
		"in the open": func(w *world, issue func(string, ...any)) {
			issue("mint", circle, wide(7*unit))
			w.wantPaused(14*time.Second, judge.Unexplained)
			issue("burn", wide(7*unit))
		},
		"hidden by a burn in its block": func(w *world, issue func(string, ...any)) {
			w.call(brindle, user, w.ends[brindle].Token, dollar.PackTransfer(circle, wide(7*unit)))
			issue("mint", robber, wide(7*unit))
			issue("burn", wide(7*unit))
			w.wantPaused(26*time.Second, judge.Unexplained)
			if found := w.monitor.Memory().Incidents.Open[0]; !strings.Contains(found.Summary, circle.String()) || found.Tx == (common.Hash{}) {
				w.Errorf("the evidence is %+v", found)
			}
		},
		"undone in the monitor's absence, in blocks that are pruned": func(w *world, issue func(string, ...any)) {
			w.stop()
			issue("mint", circle, wide(7*unit))
			w.run(3 * time.Second)
			issue("burn", wide(7*unit))
			w.run(time.Minute)
			w.nodes[brindle].KeepsStates = 32
			w.wipe()
			w.wantPaused(30*time.Second, judge.Unexplained)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, issue := startWithIssuer(t, protocol.NoTag)
			mint(w, issue)
			w.nextBlock(brindle)
			w.timelocked(brindle, w.ends[brindle].Custodian, bridge.Mint.PackRebook(w.books(brindle).Held))
			for _, side := range protocol.Sides {
				w.asAdmin(side, vault.PackResume(w.status(side).LastPause.Id, w.status(side.Other()).Cures))
			}
			w.run(24 * time.Second)
			w.wipe()
			w.run(24 * time.Second)
			w.wantRunning()
		})
	}
}

func TestNeitherAPausedTokenNorAGarbledMintPausesTheBridge(t *testing.T) {
	w, issue := startWithIssuer(t, protocol.NoTag)
	garbled, mint := false, common.BytesToHash(w.ends[brindle].Custodian[:])
	w.nodes[brindle].Alter = func(log *types.Log) {
		if !garbled && log.Address == w.ends[brindle].Token && log.Topics[1] == mint {
			garbled, log.Topics = true, []common.Hash{log.Topics[0], {31: 1}, log.Topics[2]}
		}
	}
	w.run(36 * time.Second)
	issue("pause")
	if w.run(36 * time.Second); !garbled {
		t.Error("the monitor read no mint")
	}
	w.wantCalm()
}

func TestAHiddenMintIsFoundWhileTheOtherLedgersNodeLags(t *testing.T) {
	w, issue := startWithIssuer(t, protocol.NoTag)
	w.nodes[ashgrove].Lag = 40 * time.Second
	w.run(90 * time.Second)
	issue("mint", circle, wide(7*unit))
	issue("burn", wide(7*unit))
	w.run(26 * time.Second)
	if !w.status(brindle).Paused || !w.found[judge.Unexplained] {
		t.Error("the mint has not paused the Minter")
	}
	w.run(3 * time.Minute)
	if unread := w.monitor.Memory().Bookmarks[brindle].Untraced; len(unread) > 1 {
		t.Errorf("the search has fallen behind by the blocks %v", unread)
	}
}

func TestAHiddenMintIsFoundInBlocksThatAReorgPutAboveTheTag(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*world){"while it watches": func(*world) {}, "in its absence": (*world).restart} {
		t.Run(name, func(t *testing.T) {
			w, issue := startWithIssuer(t, protocol.TagFinalized)
			w.tagLag, w.quiet, w.idle = 600, true, true
			w.run(time.Minute)
			blocks := make([][]evmtest.Tx, 40)
			blocks[0] = w.ledgers[brindle].Withhold(func() {
				issue("mint", circle, wide(7*unit))
				issue("burn", wide(7*unit))
			})
			w.ledgers[brindle].Rebuild(blocks...)
			meanwhile(w)
			w.wantPaused(26*time.Second, judge.Unexplained)
		})
	}
}

func TestABlockWhoseLogsFailIsNotAskedForAgainAtOnce(t *testing.T) {
	w, queries := start(t), 0
	transfers := dollar.GetABI().Events["Transfer"].ID
	w.nodes[ashgrove].Unreadable = func(_ uint64, event common.Hash) bool {
		if event == transfers {
			queries++
		}
		return event == transfers
	}
	for queries == 0 {
		w.run(time.Second)
	}
	for range 4 {
		w.step()
	}
	if queries != 1 {
		t.Errorf("the monitor made %d queries without a wait, and each can hold up a step for seconds", queries)
	}
}
