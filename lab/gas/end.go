package main

import (
	"cmp"
	_ "embed"
	"fmt"
	"math/big"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/testrig/thirdparty"
	"trestle.example/trestle/protocol"
)

const (
	ashgroveID = 1001
	brindleID  = 1002
	cedarID    = 1003
	signers    = 5
	threshold  = 3
	// blockGas is the gas limit of Ethereum's blocks. Under Amsterdam it also limits a transaction, of whose gas
	// execution may take params.MaxTxGas and new state the rest.
	blockGas = 60_000_000
)

var (
	vaultABI  = bindings.NewVault()
	minterABI = bindings.NewMinter()
	tokenABI  = bindings.NewDollarToken()

	user       = evmtest.Key("user").Address()
	issuer     = evmtest.Key("issuer").Address()
	deployment = evmtest.Deployment(user, ashgroveID, brindleID)
)

// mintsWithoutFills is the creation code that scripts/without-fills prints.
//
//go:embed without-fills.hex
var mintsWithoutFills string

// end is one end of the bridge, alone on a ledger where one user sends one transaction a block. It holds the signers'
// keys, and so needs no source. After its first failure it does nothing, so that a script checks err once, at the end.
type end struct {
	*evmtest.Chain
	protocol.End
	route   protocol.Leg
	cursors protocol.Checkpoint
	keys    []keys.Key
	txGas   uint64
	holders int
	link    [24]byte               // the user's last
	numbers [protocol.Lanes]uint64 // the user's next, in a series for each lane
	err     error
}

// setting is a fork and a dollar token. Its zero value is Osaka with the stand-in.
type setting struct {
	amsterdam bool
	usdc      *thirdparty.Contracts
	// mintsUSDC puts Circle's token on Brindle too.
	mintsUSDC bool
	// release deploys the bridge, unless it is empty.
	release bridge.Release
	// lacksFills gives the Minter a module of deliveries from which the code for fills has been cut.
	lacksFills bool
}

func (s setting) String() string {
	fork, token := "Osaka", "stand-in"
	if s.amsterdam {
		fork = "Amsterdam"
	}
	if s.usdc != nil {
		token = "USDC"
	}
	if s.mintsUSDC {
		token = "FiatToken"
	}
	return fork + ", " + token
}

func settings(usdc *thirdparty.Contracts) []setting {
	return []setting{{}, {usdc: usdc}, {amsterdam: true}, {amsterdam: true, usdc: usdc}}
}

// newEnd deploys the end that receives inbound, with the user as its admin.
func (s setting) newEnd(inbound protocol.Direction) *end {
	e := &end{Chain: evmtest.NewChain(deployment.Leg(inbound).Destination.ChainID, new(time.Unix(1_800_000_000, 0))), txGas: params.MaxTxGas}
	if e.Release = s.release; s.amsterdam {
		e.Rules.AmsterdamTime, e.txGas = new(uint64), blockGas
	}
	deployment := evmtest.AsReleased(deployment, s.release)
	if s.lacksFills {
		e.OtherCode = map[string][]byte{"Mints": common.FromHex(strings.TrimSpace(mintsWithoutFills))}
	}
	if s.usdc != nil {
		var txs []thirdparty.Tx
		deployment.Ashgrove.Token, txs = s.usdc.USDC(issuer, 0)
		for _, tx := range txs {
			e.err = cmp.Or(e.err, e.Mine(tx.From(issuer)))
		}
	}
	if s.mintsUSDC {
		deployment.Brindle.Token = deployment.Ashgrove.Token
	}
	e.route = deployment.Leg(inbound)
	e.End, e.cursors = e.route.Destination, e.route.Origin()
	for i := range signers {
		e.keys = append(e.keys, evmtest.Key("signer ", i))
	}
	e.Tip().State.SetBalance(user, uint256.NewInt(params.Ether), 0)
	settings := evmtest.Settings(inbound.Destination(), user, evmtest.Addresses(e.keys...))
	settings.Caps.Burst = 100_000_000 * protocol.Unit // No batch is cut short.
	settings.Coordinators = []common.Address{user}
	e.err = cmp.Or(e.err, e.Deploy(deployment.Leg(inbound.Reverse()), user, issuer, settings))
	if inbound == protocol.Payouts {
		e.as(issuer, tokenABI.PackMint(e.Custodian, big.NewInt(int64(settings.Caps.Daily))))
		e.call(e.Token, tokenABI.PackApprove(e.Bridge, math.MaxBig256))
	} else if s.mintsUSDC {
		e.as(issuer, s.usdc.FiatToken.Pack("configureMinter", e.Custodian, math.MaxBig256))
		e.call(e.Token, tokenABI.PackApprove(e.Custodian, math.MaxBig256))
	}
	return e
}

// as calls the token for free.
func (e *end) as(caller common.Address, data []byte) {
	e.err = cmp.Or(e.err, e.Mine(evmtest.Tx{From: caller, To: e.Token, Data: data}))
}

// call returns the gas that a transaction's receipt shows.
func (e *end) call(contract common.Address, data []byte) uint64 {
	// A node's mempool takes at most 128 KB, of which a signed transaction's other fields need under 200 bytes.
	if e.err == nil && len(data)+200 > 128<<10 {
		e.err = fmt.Errorf("no mempool takes %d bytes of calldata", len(data))
	}
	if e.err == nil {
		e.err = e.Mine(evmtest.Tx{From: user, To: contract, Data: data, Gas: e.txGas})
	}
	return e.Tip().GasUsed
}

func hashOf(label string) common.Hash { return crypto.Keccak256Hash([]byte(label)) }

// holder returns an address that looks like a real one: zero bytes would make calldata cheaper.
func holder(i int) common.Address {
	return common.BytesToAddress(hashOf(fmt.Sprint("holder ", i)).Bytes())
}

// entries returns n transfers to holders that it has not used before, spread over every lane.
func (e *end) entries(n int) []protocol.Entry {
	amounts := [protocol.Lanes]protocol.Amount{123_456_789, 1_234_567_891, 25_123_456_789}
	entries := make([]protocol.Entry, n)
	for i := range entries {
		entries[i] = protocol.Entry{
			Kind: protocol.Burn, Recipient: holder(e.holders + i), Amount: amounts[i%protocol.Lanes],
		}
		if e.route.Direction == protocol.Deposits {
			entries[i].Kind, entries[i].Sender, entries[i].Detail = protocol.Deposit, holder(-1-i), e.Tip().Time+3600
		}
	}
	e.holders += n
	return entries
}

// deliver submits the entries as one checkpoint, with that many signatures, and returns the gas used.
func (e *end) deliver(entries []protocol.Entry, signatures int) uint64 {
	d := evmtest.Delivery{Checkpoint: e.cursors}
	d.Add(entries...)
	d.Sign(e.route, 0, e.keys[:signatures]...)
	e.cursors = d.Checkpoint
	e.Pass(12) // The Slot then allows a short delivery, and the burst cap is full again.
	return e.call(e.Bridge, d.Calldata())
}

func (e *end) balance(account common.Address) protocol.Amount {
	output, err := e.Call(e.Tip().Header, e.Tip().State, ethereum.CallMsg{To: &e.Token, Data: tokenABI.PackBalanceOf(account)})
	e.err = cmp.Or(e.err, err)
	return protocol.Amount(new(big.Int).SetBytes(output).Uint64())
}

// refuse makes the ledger refuse a recipient.
func (e *end) refuse(recipient common.Address) {
	if e.Token == e.Custodian {
		e.call(e.Custodian, bridge.Mint.PackSetRefused(recipient, true))
	} else {
		e.as(issuer, tokenABI.PackBlacklist(recipient))
	}
}
