// Package sdk_test runs the TypeScript SDK against the real contracts on ledgers in memory, while the bridge changes.
package sdk_test

import (
	"bufio"
	"context"
	"encoding/json"
	"math"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

var sender, sponsor = evmtest.Key("sender").Address(), evmtest.Key("sponsor").Address()

// eager is a node that mines each transaction at once.
type eager struct{ *evmtest.Node }

func (n eager) Send(ctx context.Context, tx *types.Transaction) error {
	defer n.Pass(1)
	return n.Node.Send(ctx, tx)
}

// play runs a scene of sdk/test/changes.ts. The scene prints the name of each change that is due, and reads the
// deployment from after it.
func play(t *testing.T, scene string, nodes [2]*evmtest.Node, deployment *protocol.Deployment, changes map[string]func()) {
	t.Helper()
	var urls [2]string
	for side, node := range nodes {
		must.NoError(t, node.Mine(evmtest.Tx{Effect: func(world *state.StateDB) {
			world.SetBalance(sender, uint256.NewInt(params.Ether), 0)
			world.SetBalance(sponsor, uint256.NewInt(params.Ether), 0)
		}}))
		urls[side] = node.Serve(t, eager{node})
	}
	keys := []common.Hash{crypto.Keccak256Hash([]byte("sender")), crypto.Keccak256Hash([]byte("sponsor"))}
	world := must.Get(json.Marshal(map[string]any{"urls": urls, "keys": keys, "deployment": deployment}))

	process := networktest.TypeScript(t, "sdk/test/changes.ts", scene)
	process.Env = append(process.Env, "WORLD="+string(world))
	replies, due := json.NewEncoder(must.Get(process.StdinPipe())), bufio.NewScanner(must.Get(process.StdoutPipe()))
	must.NoError(t, process.Start())
	for due.Scan() {
		changes[due.Text()]()
		must.NoError(t, replies.Encode(deployment))
	}
	must.NoError(t, process.Wait())
}

func TestTheSDKFollowsTheBridge(t *testing.T) {
	for _, scene := range []string{"move", "move under a payment", "repair", "filled and dropped", "wind-down"} {
		t.Run(scene, func(t *testing.T) {
			w := audittest.New(t, sender)
			play(t, scene, [2]*evmtest.Node{w.Ashgrove, w.Brindle}, &w.Deployment, map[string]func(){
				"deploy a successor": func() { w.Move() },
				"hand over":          func() { w.HandOver(protocol.Brindle, protocol.Ashgrove) },
				"repair": func() {
					w.Repair()
					for _, direction := range protocol.Directions {
						w.Must(w.Execute(direction, bridge.Endpoint.PackMarkFees()))
					}
					w.Resume()
				},
				"fill": func() {
					dropped := evmtest.FastDeposit{
						From: sender, Ref: client.Deposit(sponsor, 0, "dropped").Ref(), Offer: protocol.Offer{FeeBps: 37, FillBy: math.MaxUint32},
						Payments: []protocol.Payment{{Recipient: sponsor, Amount: protocol.Unit}},
					}
					w.Must(w.Brindle.Mine(dropped.Fill(sender, w.Deployment.Brindle.Bridge, 1_000)))
				},
				"wind down": w.WindDown,
				"resume":    func() { w.ShareLoss(); w.Resume() },
			})
		})
	}
}

func TestTheSDKDoesNotResendWhatARepairedReorgErased(t *testing.T) {
	w := audittest.New(t, sender)
	changes := map[string]func(){}
	for _, side := range protocol.Sides {
		source := w.Source(side.Outbound())
		var fork uint64
		changes["fork "+side.String()] = func() {
			w.Relay()
			fork = source.Tip().Number
		}
		changes["lose and repair "+side.String()] = func() {
			w.Relay()
			source.Reorg(int(source.Tip().Number-fork), false)
			w.Repair()
			w.Resume()
		}
	}
	play(t, "repaired reorg", [2]*evmtest.Node{w.Ashgrove, w.Brindle}, &w.Deployment, changes)
}

func TestTheSDKMakesFewRequestsUnderAFinalityTag(t *testing.T) {
	w := audittest.NewTagged(t, sender)
	play(t, "few requests under a finality tag", [2]*evmtest.Node{w.Ashgrove, w.Brindle}, &w.Deployment, nil)
}

func TestTheSDKsBatchesCanBeMatchedWithTheirOrders(t *testing.T) {
	for _, scene := range []string{"order of a batch", "signed burns that outrun a window"} {
		t.Run(scene, func(t *testing.T) {
			w := audittest.New(t, sender)
			play(t, scene, [2]*evmtest.Node{w.Ashgrove, w.Brindle}, &w.Deployment, nil)
		})
	}
}

func TestTheSDKWaitsUntilAnExpiryIsFinal(t *testing.T) {
	w := audittest.NewTagged(t, sender)
	w.Brindle.KeepsStates = 128
	play(t, "expiry under a finality tag", [2]*evmtest.Node{w.Ashgrove, w.Brindle}, &w.Deployment, map[string]func(){
		"pass":     func() { w.Brindle.Pass(300) },
		"finalize": func() { w.Brindle.Finalized = w.Brindle.Tip().Number - 300 },
	})
}

func TestTheSDKWorksWithAnIssuersToken(t *testing.T) {
	for _, scene := range []string{"issuer's token", "issuer's stops"} {
		t.Run(scene, func(t *testing.T) {
			w := audittest.NewFiat(t, sender)
			w.Send(protocol.Deposits, sender, sender, 1_000*protocol.Unit)
			w.Relay()
			changes := map[string]func(){
				"allow 3":              func() { w.Allow(3 * protocol.Unit) },
				"blacklist the sender": func() { w.AsIssuer("blacklist", sender) },
			}
			for _, stop := range w.Stops() {
				changes[stop.Cause], changes["no longer "+stop.Cause] = stop.Begin, stop.Lift
			}
			play(t, scene, [2]*evmtest.Node{w.Ashgrove, w.Brindle}, &w.Deployment, changes)
		})
	}
}
