package monitor_test

import (
	"context"
	"errors"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/internal/testrig/evmtest"
)

// losing makes a node lose the first transactions that it accepts.
func losing(count int, refuse func(*types.Transaction) error) func(*types.Transaction) error {
	return func(tx *types.Transaction) error {
		if err := refuse(tx); err != nil || count == 0 {
			return err
		}
		count--
		return evmtest.ErrLost
	}
}

func refuseAbove(gwei int64, words string) func(*types.Transaction) error {
	return func(tx *types.Transaction) error {
		if tx.GasFeeCapIntCmp(big.NewInt(gwei*params.GWei)) > 0 {
			return bridgetest.Refusal(words)
		}
		return nil
	}
}

// pauseGas returns the gas limit that a pause is sent with, on either ledger.
func pauseGas(n *evmtest.Node) int64 {
	end := deployment.Ashgrove
	if n.Rules.ChainID.Uint64() != end.ChainID {
		end = deployment.Brindle
	}
	return int64(must.Get(monitor.PauseGas(context.Background(), bridge.Bridge{RPC: n, End: end}, pauseKey.Address(), n.Tip().Hash)))
}

func TestPauseGetsThroughADifficultNode(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*evmtest.Node){
		"geth's fee cap, and bids lost": func(n *evmtest.Node) { n.Refuse = losing(3, bridgetest.FeeCap(1)) },
		"a cap below the opening bid":   func(n *evmtest.Node) { n.Refuse = losing(1, bridgetest.FeeCap(0.004)) },
		"a cap that is not stated":      func(n *evmtest.Node) { n.Refuse = losing(1, refuseAbove(50, "Transaction fee cap exceeded")) },
		"a limit in unknown words":      func(n *evmtest.Node) { n.Refuse = losing(1, refuseAbove(50, "rejected by policy")) },
		"a rival who pays nearly what the cap allows": func(n *evmtest.Node) {
			n.Refuse, n.MinTip = bridgetest.FeeCap(1), params.Ether/pauseGas(n)*975/1000
		},
		"a rollup that charges for data in gas": func(n *evmtest.Node) { n.Refuse, n.ExtraGas = bridgetest.FeeCap(1), 900_000 },
		"no estimates": func(n *evmtest.Node) {
			n.ExtraGas, n.Estimate = 200_000, func(uint64, error) (uint64, error) { return 0, errors.New("no such method") }
		},
		"an estimate that fails wrongly": func(n *evmtest.Node) {
			n.Estimate = func(uint64, error) (uint64, error) { return 0, errors.New("out of gas") }
		},
		"an estimate that is too low": func(n *evmtest.Node) {
			n.ExtraGas, n.Estimate = 30_000, func(gas uint64, err error) (uint64, error) { return gas / 2, err }
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			spoil(w.nodes[ashgrove])
			spoil(w.nodes[brindle])
			w.restart()
			w.inflate(unit)
			if took := w.wantPaused(25*time.Second, judge.Unexplained); took[brindle] > 6*time.Second {
				t.Errorf("the Minter took %s", took[brindle])
			}
		})
	}
}

func TestFeesDoNotRiseWhileNoBidReachesTheNode(t *testing.T) {
	w := start(t)
	w.nodes[brindle].Refuse = func(*types.Transaction) error { return errors.New("connection reset") }
	w.inflate(unit)
	w.run(30 * time.Second)
	w.nodes[brindle].Refuse = nil
	w.wantPaused(2*time.Second, judge.Unexplained)
	if tip := w.ledgers[brindle].Included[0].GasTipCap(); tip.Cmp(big.NewInt(10_000*params.GWei)) != 0 {
		t.Errorf("the pause tipped %s wei", tip)
	}
}

func TestDismissedMonitorAlertsAndSendsNothing(t *testing.T) {
	w := start(t)
	w.govern(brindle, admin, bridge.Governance.PackSetMonitor(pauseKey.Address(), false))
	w.inflate(unit)
	w.run(13 * time.Second)
	if sent := len(w.ledgers[brindle].Included); sent > 0 || !w.status(ashgrove).Paused {
		t.Fatalf("%d pauses reverted on Brindle, and the Vault's pause is %t", sent, w.status(ashgrove).Paused)
	}
	if !w.fires(monitor.NotAuthorized, brindle) || !w.fires(monitor.NotPaused, brindle) {
		t.Errorf("the alerts are %+v", w.monitor.Alerts(w.now))
	}

	w.govern(brindle, admin, bridge.Governance.PackSetMonitor(pauseKey.Address(), true))
	w.wantPaused(2*time.Second, judge.Unexplained)
}

func TestPausesThatFailOnlyOnTheLedgerCostLittle(t *testing.T) {
	w := start(t)
	l := w.ledgers[brindle]
	l.ExtraGas, w.nodes[brindle].Estimate = params.MaxTxGas, func(uint64, error) (uint64, error) { return 30_000, nil }
	w.inflate(unit)
	w.run(3 * time.Minute)
	spent := new(big.Int)
	for _, tx := range l.Included {
		spent.Add(spent, tx.Cost())
	}
	if len(l.Included) > 10 || spent.Cmp(big.NewInt(params.Ether)) > 0 {
		t.Errorf("%d failed pauses cost %s wei", len(l.Included), spent)
	}
	l.ExtraGas = 0
	w.wantPaused(66*time.Second, judge.Unexplained)
}
