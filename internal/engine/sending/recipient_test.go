package sending

import (
	"errors"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestNoWayOfSendingPaysAnotherBridge(t *testing.T) {
	world, rival := audittest.New(t, enginetest.Alice.Address()), common.Address{0xb2}
	other := evmtest.Deployment(rival, world.Deployment.Ashgrove.ChainID, world.Deployment.Brindle.ChainID)
	for _, direction := range protocol.Directions {
		world.Must(world.Source(direction).Deploy(other.Leg(direction), rival, rival, audittest.Settings(direction.Source(), [3]uint32{1, 1, 1})))
	}
	goLive(t, world, func(w *live) {
		for _, direction := range protocol.Directions {
			for _, to := range []common.Address{other.Ashgrove.Bridge, other.Ashgrove.Custodian, other.Brindle.Token, common.HexToAddress("0xdEaD")} {
				order := Order{Direction: direction, To: to, Amount: enginetest.Dollar, Reference: "r"}
				isRefusal := func(err error) bool {
					return err != nil && strings.Contains(err.Error(), "contract of a Trestle bridge")
				}
				for name, send := range w.ways() {
					if _, err := send(order); !errors.Is(err, reading.ErrRefused) || !isRefusal(err) {
						w.t.Errorf("%s of %s to %s gives %v", name, direction, to, err)
					}
				}
				if quote := must.Get(w.QuoteOrder(w.ctx, enginetest.Alice.Address(), order)); quote.Fits {
					w.t.Errorf("the quote of %s to %s fits", direction, to)
				}
				// A payroll and a gateway judge their orders as a review does.
				if verdict := must.Get(w.Review(w.ctx, enginetest.Alice.Address(), []Order{order})).Verdicts[0]; verdict.Obstacle != RecipientRefused || !isRefusal(verdict.Err) {
					w.t.Errorf("the review of %s to %s gives %+v", direction, to, verdict)
				}
			}
		}
	})
}

func TestAnInstantPaymentPaysNoOtherBridgesContractOfAshgrove(t *testing.T) {
	world, rival := audittest.New(t, enginetest.Alice.Address()), common.Address{0xb2}
	other := evmtest.Deployment(rival, world.Deployment.Ashgrove.ChainID, world.Deployment.Brindle.ChainID)
	world.Must(world.Source(protocol.Deposits).Deploy(other.Leg(protocol.Deposits), rival, rival, audittest.Settings(protocol.Ashgrove, [3]uint32{1, 1, 1})))
	goLive(t, world, func(w *live) {
		chain, order := w.NewChain(enginetest.Alice, protocol.Brindle, reading.LinkHash{}), Burn(other.Ashgrove.Bridge, enginetest.Dollar, "")
		var found error
		if must.Get(chain.Check(w.ctx, []Order{order}, CheckOptions{Instant: true})).Verdicts[0].Err == nil {
			found = errors.New("it would be paid")
		}
		knownbug.Expect(w.t, "known-121", "would be paid", found)
	})
}
