package deploy

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestASuccessorCanHaveANewForwarder(t *testing.T) {
	w := audittest.New(t)
	file, settings := w.Deployment, audittest.Settings(protocol.Ashgrove, [3]uint32{1, 1, 1})
	settings.Inherited = w.Status(protocol.Ashgrove).Contracts
	layout := bridge.Layout{Deployer: common.Address{0xaa}, Parts: slices.Insert(settings.Parts(protocol.Ashgrove, file.Ashgrove), 0, bridge.ForwarderPart)}
	file.Ashgrove = layout.End(file.Ashgrove)
	for _, part := range layout.Parts {
		w.Must(w.Ashgrove.Mine(evmtest.Creation(layout.Deployer, settings.Creation(part, layout, file.Leg(protocol.Deposits)).Input())))
	}
	knownbug.Expect(t, "loose-8", "does not keep", At(serve(t, w.Ashgrove), file, protocol.Ashgrove).VerifyCode(t.Context(), w.Ashgrove.Tip().Hash))
}
