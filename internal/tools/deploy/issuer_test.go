package deploy

import (
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestOnlyAFiatTokenWithoutASupplyCanBeAnIssuersToken(t *testing.T) {
	w := audittest.NewFiat(t)
	good := At(serve(t, w.Brindle), w.Deployment, protocol.Brindle)
	w.Must(good.checkIssuersToken(t.Context(), w.Brindle.Tip().Header))
	w.AsIssuer("mint", audittest.Admin, common.Big3)
	for token, want := range map[common.Address]string{
		{0xee}: "is not a FiatToken", good.local.Inbox: "is not a FiatToken",
		crypto.CreateAddress(audittest.FiatIssuer, 1): "name the token's proxy", good.local.Token: "a supply of 3 millionths",
	} {
		bad := good
		bad.local.Token = token
		if err := bad.checkIssuersToken(t.Context(), w.Brindle.Tip().Header); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestAnotherMinterIsFoundUntilItIsRemoved(t *testing.T) {
	w := audittest.NewFiat(t)
	contract := At(serve(t, w.Brindle), w.Deployment, protocol.Brindle)
	for _, want := range [][]common.Address{{audittest.FiatIssuer}, nil} {
		if got := must.Get(contract.OtherMinters(t.Context(), w.Brindle.Tip().Header)); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
		w.AsIssuer("removeMinter", audittest.FiatIssuer)
	}
}
