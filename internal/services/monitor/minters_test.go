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
	"trestle.example/trestle/internal/testrig/thirdparty"
	"trestle.example/trestle/protocol"
)

var circle = common.Address{0x15}

// startWithIssuer returns a world that mints Circle's FiatToken, and a function by which the issuer, who is a minter too, calls that.
func startWithIssuer(t *testing.T) (_ *world, issue func(function string, arguments ...any)) {
	t.Parallel()
	w, contracts := blank(t), thirdparty.ForTest(t)
	token, setup := contracts.USDC(circle, 0)
	w.ends[brindle].Token = token
	for _, tx := range setup {
		genesis := w.ledgers[brindle].Tip()
		must.Do(must.Get(w.ledgers[brindle].Apply(genesis.Header, genesis.State, tx.From(circle))).Err)
	}
	for _, side := range protocol.Sides {
		w.deploy(side, protocol.NoTag)
	}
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
			w, issue := startWithIssuer(t)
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
	w, issue := startWithIssuer(t)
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
