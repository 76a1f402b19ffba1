package audittest

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/testrig/thirdparty"
	"trestle.example/trestle/protocol"
)

// FiatIssuer has every role of a Fiat's token, and is a minter of it.
var FiatIssuer = common.Address{0x15}

// Fiat is a bridge that mints Circle's FiatToken on Brindle.
type Fiat struct {
	*World
	Token thirdparty.Artifact
}

// NewFiat deploys one whose mint has an unlimited allowance. The users have dollars, and nothing on Brindle.
func NewFiat(t testing.TB, users ...common.Address) Fiat { return blank(t).deployFiat(users) }

// NewPreviousFiat is NewFiat with the ends of release 0.2.0.
func NewPreviousFiat(t testing.TB, users ...common.Address) Fiat {
	return blank(t).of(bridge.Release530cbd75).deployFiat(users)
}

func (w *World) deployFiat(users []common.Address) Fiat {
	contracts := thirdparty.ForTest(w.t)
	fiat := Fiat{w, contracts.FiatToken}
	token, setup := contracts.USDC(FiatIssuer, 0)
	w.Deployment.Brindle.Token = token
	for _, side := range protocol.Sides {
		w.Must(w.Source(side.Outbound()).Deploy(w.Deployment.Leg(side.Outbound()), Admin, Admin, Settings(side, [3]uint32{1, 1, 1})))
	}
	for _, tx := range setup {
		w.Must(w.Brindle.Mine(tx.From(FiatIssuer)))
	}
	fiat.AsIssuer("configureMinter", w.Deployment.Brindle.Custodian, math.MaxBig256)
	for _, user := range users {
		w.Issue(Dollar.PackMint(user, big.NewInt(int64(Opening))))
		w.Must(w.Ashgrove.Mine(evmtest.Tx{From: user, To: Deployment.Ashgrove.Token, Data: Dollar.PackApprove(Deployment.Ashgrove.Bridge, math.MaxBig256)}))
	}
	return fiat
}

// AsIssuer calls a function of the FiatToken.
func (w Fiat) AsIssuer(function string, arguments ...any) {
	w.t.Helper()
	w.Must(w.Brindle.Mine(evmtest.Tx{From: FiatIssuer, To: w.Deployment.Brindle.Token, Data: w.Token.Pack(function, arguments...)}))
}

// Allow makes the mint a minter with that allowance.
func (w Fiat) Allow(amount protocol.Amount) {
	w.t.Helper()
	w.AsIssuer("configureMinter", w.Deployment.Brindle.Custodian, new(big.Int).SetUint64(uint64(amount)))
}

// Stop is one way in which the issuer stops both mints and burns. Every explanation of it has the words in Cause.
type Stop struct {
	Cause       string
	Begin, Lift func()
}

// Stops lists them all.
func (w Fiat) Stops() []Stop {
	mint := w.Deployment.Brindle.Custodian
	return []Stop{
		{"has paused the token", func() { w.AsIssuer("pause") }, func() { w.AsIssuer("unpause") }},
		{"has blacklisted the bridge's mint", func() { w.AsIssuer("blacklist", mint) }, func() { w.AsIssuer("unBlacklist", mint) }},
		{"does not list the bridge as a minter", func() { w.AsIssuer("removeMinter", mint) }, func() { w.Allow(Opening) }},
	}
}
