package deploy

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// A FiatToken does not list its minters, so their appointments are searched for in its logs, newest first, for this long.
const minterSearchTime = 5 * time.Second

var minterConfiguredTopic = crypto.Keccak256Hash([]byte("MinterConfigured(address,uint256)"))

// checkIssuersToken refuses a token that a new bridge could not mint, or would not back in full.
func (c Contract) checkIssuersToken(ctx context.Context, head ethrpc.Header) error {
	token, mint := c.local.Token, c.local.Custodian
	answers, err := bridge.Bundle(ctx, c.nodes, head.Hash,
		bridge.Word(token, erc20.PackDecimals()), bridge.Word(token, erc20.PackTotalSupply()),
		bridge.Word(token, erc20.PackPaused()), bridge.Word(token, erc20.PackIsBlacklisted(mint)), bridge.Word(token, bridge.PackIsMinter(mint)))
	if err != nil {
		return err
	}
	switch decimals, supply := new(big.Int).SetBytes(answers[0]), new(big.Int).SetBytes(answers[1]); {
	case slices.ContainsFunc(answers, func(answer []byte) bool { return answer == nil }):
		return fmt.Errorf("issuer_token %s is not a FiatToken on this chain: it must answer decimals, totalSupply, paused, isBlacklisted and isMinter", token)
	case decimals.Cmp(big.NewInt(protocol.Decimals)) != 0:
		return fmt.Errorf("issuer_token %s has %s decimals, and needs %d: name the token's proxy, once it is initialized", token, decimals, protocol.Decimals)
	case supply.Sign() != 0:
		return fmt.Errorf("issuer_token %s already has a supply of %s millionths, which no dollars would back: its issuer must burn that first", token, supply)
	}
	return nil
}

// OtherMinters returns the accounts besides the bridge that may mint an issuer's token. With an error, there may be older ones too.
func (c Contract) OtherMinters(ctx context.Context, head ethrpc.Header) (minters []common.Address, _ error) {
	ctx, cancel := context.WithTimeout(ctx, minterSearchTime)
	defer cancel()
	asked, unread := []common.Address{c.local.Custodian}, head.Number
	query := ethereum.FilterQuery{Addresses: []common.Address{c.local.Token}, Topics: [][]common.Hash{{minterConfiguredTopic}}}
	for page, err := range ethrpc.PagesBackward(ctx, c.nodes, query, 0, head.Number) {
		for _, log := range page.Logs {
			account := common.BytesToAddress(log.Topics[len(log.Topics)-1][:])
			if slices.Contains(asked, account) {
				continue
			}
			isMinter, flagErr := c.bridge().TokenFlag(ctx, head.Hash, bridge.PackIsMinter(account))
			if asked, err = append(asked, account), errors.Join(err, flagErr); isMinter {
				minters = append(minters, account)
			}
		}
		if err != nil {
			return minters, fmt.Errorf("minters that were appointed up to block %d were not looked for: %w", unread, err)
		}
		unread = page.From - 1
	}
	return minters, nil
}

// briefIssuer prints what the issuer of Brindle's token still has to do. None of it need precede the deployment.
func (d *ledgerDeployer) briefIssuer(ctx context.Context, head ethrpc.Header) error {
	isMinter, err := d.bridge().TokenFlag(ctx, head.Hash, bridge.PackIsMinter(d.local.Custodian))
	if err != nil {
		return err
	}
	if !isMinter {
		d.logf("nothing can be minted until the token's master minter calls configureMinter(%s, ALLOWANCE) on %s", d.local.Custodian, d.local.Token)
	}
	others, err := d.OtherMinters(ctx, head)
	for _, other := range others {
		d.logf("the token's master minter should call removeMinter(%s), since the monitors pause the bridge if that account mints", other)
	}
	if err != nil {
		d.logf("ask the issuer whether the token has other minters, because %v", err)
	}
	return nil
}
