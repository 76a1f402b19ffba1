package bridge

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/protocol"
)

// MintStop is how the issuer of Brindle's token has stopped both mints and burns, in words that follow "the issuer". It is empty if it has not.
// A spent allowance is none, because burns go on.
type MintStop string

// The first two stop instant payments too.
const (
	TokenPaused     MintStop = "has paused the token"
	MintBlacklisted MintStop = "has blacklisted the bridge's mint"
	NotAMinter      MintStop = "does not list the bridge as a minter"
)

// Explain says what is stopped, given the name of Brindle.
func (s MintStop) Explain(ledger string) string {
	return fmt.Sprintf("nothing can be minted or burned on %s, because the token's issuer %s", ledger, s)
}

// PackIsMinter encodes FiatToken's isMinter.
func PackIsMinter(account common.Address) []byte {
	return append(crypto.Keccak256([]byte("isMinter(address)"))[:4], common.LeftPadBytes(account[:], wordSize)...)
}

// MintStop takes the books of the same block. Every stop leaves no room to mint, so it makes a request only then.
func (b Bridge) MintStop(ctx context.Context, side protocol.Side, books Books, at common.Hash) (MintStop, error) {
	if !b.MintsIssuersToken(side) || books.MintRoom.Sign() > 0 {
		return "", nil
	}
	answers, err := Bundle(ctx, b.RPC, at,
		Word(b.Token, token.PackPaused()), Word(b.Token, token.PackIsBlacklisted(b.Custodian)), Word(b.Token, PackIsMinter(b.Custodian)))
	isSet := func(i int) bool { return common.BytesToHash(answers[i]) != common.Hash{} }
	switch {
	case err != nil:
		return "", fmt.Errorf("ask the token why it allows no mint: %w", err)
	case isSet(0):
		return TokenPaused, nil
	case isSet(1):
		return MintBlacklisted, nil
	case !isSet(2):
		return NotAMinter, nil
	}
	return "", nil
}
