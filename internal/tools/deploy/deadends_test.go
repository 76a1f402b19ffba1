package deploy

import (
	"errors"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestTheMinterRefusesABurnToAshgrovesReferences(t *testing.T) {
	user := common.Address{1}
	w := audittest.New(t, user)
	burn := bindings.IMinterBurn{Amount: big.NewInt(1e6), ChainId: big.NewInt(1), Recipient: w.Status(protocol.Ashgrove).Contracts.References}
	var found error
	if w.Brindle.Mine(evmtest.Tx{From: user, To: w.InService(protocol.Brindle), Data: bridge.Minter.PackBurn(burn)}) == nil {
		found = errors.New("the burn was taken")
	}
	knownbug.Expect(t, "vault-2", "was taken", found)
}
