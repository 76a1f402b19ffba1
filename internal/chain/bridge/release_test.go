package bridge_test

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// The ends of 0.2.0 took only the first of today's arguments, and those of 0.3.0 the first two.
func TestAnEarlierEndGetsTheArgumentsThatItsReleaseGave(t *testing.T) {
	deployer, inputs := common.Address{1}, bridge.Endpoint.GetABI().Constructor.Inputs
	for _, side := range protocol.Sides {
		route := evmtest.Deployment(deployer, 1, 2).Leg(side.Outbound())
		creation := evmtest.Settings(side, deployer, nil).Creation(bridge.EndPart, evmtest.Layout(deployer, side), route)
		values := must.Get(inputs.Unpack(creation.Arguments))
		for release, count := range map[bridge.Release]int{bridge.Release530cbd75: 1, bridge.Release47ddc915: 2, bridge.ReleaseBa396d73: 3} {
			if got, want := creation.By(release).Arguments, must.Get(inputs[:count].Pack(values[:count]...)); !bytes.Equal(got, want) {
				t.Errorf("%s's %s gets %x, want %x", release, side.Contract(), got, want)
			}
		}
	}
}
