package doctor

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/deploy"
	"trestle.example/trestle/protocol"
)

// checkContracts checks the code and the pairing of a new bridge, whose nodes fail every request from the given one on.
func checkContracts(t *testing.T, failFrom int64, change func(*bridge.Settings)) (r Report, requests int64) {
	admin, now := common.Address{0xa}, time.Now()
	deployment := evmtest.Deployment(admin, 1, 2)
	var asked atomic.Int64
	var views []*ledgerView
	for _, side := range protocol.Sides {
		end, settings := deployment.End(side), evmtest.Settings(side, admin, []common.Address{{1}, {2}, {3}})
		if side == protocol.Brindle {
			change(&settings)
		}
		node := &evmtest.Node{Chain: evmtest.NewChain(end.ChainID, &now)}
		must.Do(node.Deploy(deployment.Leg(side.Outbound()), admin, admin, settings))
		url := node.Serve(t, node)
		nodes := ethrpc.Dial(end.ChainID, evmtest.Balance(t, func(evmtest.Request) string {
			if asked.Add(1) >= failFrom {
				return ""
			}
			return url
		}))
		t.Cleanup(nodes.Close)
		views = append(views, &ledgerView{
			Bridge: bridge.Bridge{RPC: nodes, End: end}, side: side, nodes: nodes,
			contract: deploy.At(ethrpc.NewQuorum(nodes), deployment, side), head: node.Tip().Header,
			status: must.Get(bridge.Bridge{RPC: node, End: end}.Status(t.Context(), node.Tip().Header.Hash)),
		})
	}
	r.checkCode(t.Context(), views[protocol.Brindle], "code")
	r.checkPair(t.Context(), views)
	return r, asked.Load()
}

func advisesAgainst(r Report) bool {
	return slices.ContainsFunc(r, func(f Finding) bool { return strings.Contains(f.Fix, "do not serve") })
}

func TestAFailedRequestIsNoVerdictOnTheContracts(t *testing.T) {
	const never = 1 << 62
	sound, requests := checkContracts(t, never, func(*bridge.Settings) {})
	if !sound.Healthy() {
		t.Fatalf("a sound bridge gives %+v", sound)
	}
	for failFrom := range requests {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			if r, _ := checkContracts(t, failFrom+1, func(*bridge.Settings) {}); advisesAgainst(r) {
				t.Errorf("with requests failing from number %d on, it reports %+v", failFrom+1, r)
			}
		})
	}
	if r, _ := checkContracts(t, never, func(s *bridge.Settings) { s.LaneLimits[0]++ }); !advisesAgainst(r) {
		t.Errorf("ends with different lanes give %+v", r)
	}
}
