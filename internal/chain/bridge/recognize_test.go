package bridge_test

import (
	"bytes"
	"math/big"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/version1/version1test"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func deadEndsOn(t testing.TB, node *evmtest.Node, addresses ...common.Address) []common.Address {
	return must.Get(bridge.FindDeadEnds(t.Context(), node, node.Tip().Hash, addresses))
}

func TestEveryContractOfEveryReleaseIsRecognized(t *testing.T) {
	old := version1test.New(t, common.Address{1})
	old.TakeOver()
	for name, w := range map[string]*audittest.World{
		"new": audittest.New(t), "previous": audittest.NewPrevious(t), "issuer's": audittest.NewFiat(t).World, "taken over": old.World,
	} {
		for _, side := range protocol.Sides {
			end, live := w.Deployment.End(side), w.Status(side).Contracts
			own := append(end.Helpers(), end.Bridge, end.Custodian, end.Version1, live.Governance, live.References, live.Slot)
			if side == protocol.Brindle && !end.MintsIssuersToken(side) {
				own = append(own, end.Token)
			} else if found := deadEndsOn(t, w.Source(side.Outbound()), end.Token); len(found) > 0 {
				t.Errorf("%s: the issuer's token on %s passes for a bridge's contract", name, side)
			}
			own = slices.DeleteFunc(own, func(a common.Address) bool { return a == common.Address{} })
			if found := deadEndsOn(t, w.Source(side.Outbound()), own...); !slices.Equal(found, own) {
				t.Errorf("%s: of %v on %s, only %v are recognized", name, own, side, found)
			}
		}
	}
}

// crowd gives a new address to each of many copies of some code, which is padded so that it is looked at.
func crowd(node *evmtest.Node, code string, count int) (addresses []common.Address) {
	for i := range count {
		address := common.BigToAddress(big.NewInt(int64(1<<40 + i)))
		if addresses = append(addresses, address); code != "" {
			node.Tip().State.SetCode(address, common.RightPadBytes(common.FromHex(code), 300), 0)
		}
	}
	return addresses
}

var strangers = map[string]string{"keys": "", "contracts that revert": "5f5ffd", "contracts that answer every call": "60205ff3", "contracts that burn all gas": "fe"}

func TestNoStrangerPassesForABridgeOrHidesOne(t *testing.T) {
	for name, code := range strangers {
		w := audittest.New(t)
		vault := w.Deployment.Ashgrove.Bridge
		addresses := append(crowd(w.Ashgrove, code, 2*bridge.RecognizedPerRequest-1), vault)
		if found := deadEndsOn(t, w.Ashgrove, addresses...); !slices.Equal(found, []common.Address{vault}) {
			t.Errorf("among %s, it finds %v", name, found)
		}
	}
}

func TestTheSDKHasTheSameRecognizer(t *testing.T) {
	var program []byte
	for _, part := range regexp.MustCompile(`(?m)^\t"([0-9a-f]+)"`).FindAllSubmatch(must.Get(os.ReadFile("recognize.go")), -1) {
		program = append(program, part[1]...)
	}
	if !bytes.Contains(must.Get(os.ReadFile("../../../sdk/src/reading/dead-ends.ts")), slices.Concat([]byte("'0x"), program, []byte("'"))) {
		t.Errorf("the SDK's copy is not %s", program)
	}
}

func BenchmarkRecognizing3000Recipients(b *testing.B) {
	for name, code := range strangers {
		b.Run(name, func(b *testing.B) {
			node := audittest.New(b).Ashgrove
			addresses := crowd(node, code, 3000)
			for b.Loop() {
				deadEndsOn(b, node, addresses...)
			}
		})
	}
}
