package doctor

import (
	"context"
	"fmt"
	"math/big"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// checkIssuer says what the issuer of Brindle's token has to do. None of it is a Fault, because every service should run meanwhile.
func (r *Report) checkIssuer(ctx context.Context, e *ledgerView) {
	if !e.MintsIssuersToken(e.side) {
		return
	}
	subject, before := e.side.String()+" token", len(*r)
	var stop bridge.MintStop
	_, books, err := e.StatusAndBooks(ctx, e.head.Hash)
	if err == nil {
		stop, err = e.MintStop(ctx, e.side, books, e.head.Hash)
	}
	configure := fmt.Sprintf("have the token's master minter call configureMinter(%s, ALLOWANCE)", e.Custodian)
	switch daily := e.status.Caps().Daily; {
	case err != nil:
		r.add(Warning, subject, "run this again; if another node says the same, tell the issuer", "the token does not answer: %v", err)
		return
	case stop != "":
		r.add(Warning, subject, map[bridge.MintStop]string{
			bridge.TokenPaused: "have the token's pauser call unpause()", bridge.NotAMinter: configure,
			bridge.MintBlacklisted: fmt.Sprintf("have the token's blacklister call unBlacklist(%s)", e.Custodian),
		}[stop], "%s", stop.Explain(e.side.String()))
	case books.MintRoom.Cmp(new(big.Int).SetUint64(uint64(daily))) < 0:
		r.add(Warning, subject, configure, "the bridge may mint only %s more, and its daily cap is %s", protocol.Amount(books.MintRoom.Uint64()), daily)
	}
	if books.Held.Cmp(books.Booked) != 0 {
		r.add(Warning, subject, "see docs/issuer-token.md", "someone other than the bridge has changed the supply, so the monitors keep the bridge paused")
	}
	others, err := e.contract.OtherMinters(ctx, e.head)
	for _, other := range others {
		r.add(Warning, subject, fmt.Sprintf("have the token's master minter call removeMinter(%s)", other), "%s is a minter too, and no dollars would back what it mints", other)
	}
	if err != nil {
		r.add(Warning, subject, "ask the issuer whether the token has other minters", "%v", err)
	}
	if len(*r) == before {
		r.fine(subject, "the bridge is its only minter, with an allowance of at least the daily cap")
	}
}
