package sdk_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/internal/chain/version1/version1test"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

func oldPayment(text string) version1.Payment {
	return version1.Payment{To: sponsor, Amount: 2 * protocol.Unit, Ref: crypto.Keccak256Hash([]byte(text))}
}

func TestTheSDKPaysNoReferenceOfVersion1Again(t *testing.T) {
	for _, scene := range []string{"takeover", "takeover with missing logs", "takeover with a lying node"} {
		t.Run(scene, func(t *testing.T) {
			w := version1test.New(t, sender)
			w.SendOld(protocol.Deposits, sender, version1.Payment{To: sender, Amount: 500 * protocol.Unit})
			w.RelayOld()
			for _, direction := range protocol.Directions {
				ledger := w.Source(direction)
				w.SendOld(direction, sender, oldPayment("single"))
				w.SendOldBatch(direction, sender, oldPayment("a"), oldPayment("b"))
				before := ledger.Tip().Number
				w.SendOldBatch(direction, sender, oldPayment("c"), oldPayment("d"))
				w.SendOldBatch(direction, sender, oldPayment("e"), oldPayment("f"))
				for _, tx := range ledger.Rewind(before) {
					ledger.Submit(tx)
				}
				ledger.Pass(1)
			}
			w.TakeOver()
			play(t, scene, [2]*evmtest.Node{w.Ashgrove, w.Brindle}, &w.Deployment, nil)
		})
	}
}
