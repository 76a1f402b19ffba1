//go:build anvil

package anvil

import (
	"errors"
	"fmt"
	"math/big"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/testrig/thirdparty"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// playWithUSDC runs the bridge on geth, with Circle's contracts as the dollar and a Safe as the admin.
func (w *world) playWithUSDC() {
	customer := w.startWithUSDC()
	w.perform([]act{
		{"full checkpoints", w.transferInBulk},
		{"gasless deposits", func() { w.depositWithoutGas(customer) }},
		{"a blocklisted recipient", w.payABlocklistedRecipient},
		{"theft and pause", func() { w.rob(protocol.Payouts, signers[:3]...) }},
		{"old state is pruned", w.awaitPruning},
		{"late signers", w.replaceTwoSigners},
		{"repair and resume", w.repair},
	})
}

// playThroughAFork has Amsterdam begin under running services, whose checkpoints were sized for Osaka.
func (w *world) playThroughAFork() {
	w.startWithUSDC()
	w.perform([]act{
		{"the fork", func() { w.ashgrove.beginAmsterdam(); w.brindle.beginAmsterdam() }},
		{"full checkpoints", w.transferInBulk},
		{"audit", func() { w.parties["alice"].expect(0, "Sound", "audit") }},
	})
}

// startWithUSDC takes a bridge through its first transfers, and returns a customer's Safe.
func (w *world) startWithUSDC() (customer common.Address) {
	var err error
	w.contracts, err = thirdparty.Load(networktest.Root(w.t))
	w.must(err)
	w.perform([]act{
		{"keys", func() { w.makeKeys(nil) }},
		{"Safes", func() {
			w.brindle.createSafes()
			w.parties["admin"].account, customer = w.ashgrove.createSafes()
		}},
		{"USDC", w.issueUSDC},
		{"deploy", w.deployOnGeth},
		{"start", func() { w.launch(signers[:3]...); w.launch("coordinator", "monitor", "api") }},
		{"mint, release and refund", w.transfer},
	})
	return customer
}

func (w *world) issueUSDC() {
	l := w.ashgrove
	token, txs := w.contracts.USDC(issuer, l.number("eth_getTransactionCount", issuer, "latest"))
	for _, holder := range []common.Address{issuer, w.parties["alice"].account} {
		txs = append(txs, thirdparty.Tx{To: &token, Data: erc20.PackMint(holder, dollars(100_000))})
	}
	l.transactAll(txs)
	l.Token = token
}

func (w *world) deployOnGeth() {
	for _, l := range []*ledger{w.ashgrove, w.brindle} {
		for _, name := range []string{"deployer", "coordinator", "monitor", "alice"} {
			l.await(l.send(map[string]any{"to": w.parties[name].account, "value": (*hexutil.Big)(new(big.Int).Mul(big.NewInt(100), big.NewInt(params.Ether)))}))
		}
	}
	// The plan passes as a real one. It is then deployed as a rehearsal, only because the test cannot wait for three days.
	deployer := w.parties["deployer"]
	deployer.write("config.toml", strings.Replace(w.plan(), "rehearsal = true\ntimelock = '5s'", "timelock = '72h'", 1))
	deployer.expect(0, "Nothing was sent", "deploy")
	deployer.write("config.toml", w.plan())
	w.t.Log(deployer.expect(0, "checkpoint_size is", "deploy", "--send"))
	w.shareDeployment()
}

// depositWithoutGas deposits from a Safe and from an EIP-7702 account. Neither has gas or has given an allowance, so
// USDC must accept their ERC-1271 signatures.
func (w *world) depositWithoutGas(safe common.Address) {
	l, alice := w.ashgrove, w.parties["alice"]
	key, err := crypto.GenerateKey()
	w.must(err)
	delegated := client.NewKey(key)
	code := l.transact(nil, w.contracts.Account7702.Creation()).ContractAddress
	delegation, err := types.SignSetCode(key, types.SetCodeAuthorization{ChainID: *uint256.NewInt(l.ChainID), Address: code})
	w.must(err)
	l.await(l.send(map[string]any{"to": issuer, "gas": hexutil.Uint64(1_000_000), "authorizationList": []any{delegation}}))
	if l.word(delegated.Address(), w.contracts.Account7702.Pack("entryPoint")) == (common.Hash{}) {
		w.t.Fatal("the account has no delegate")
	}

	file, err := client.LoadFile(alice.path("config.toml"))
	w.must(err)
	bridge, err := client.Open(file.Config)
	w.must(err)
	defer bridge.Close()
	sponsor := client.NewKey(alice.stealKey())
	signForSafe := func(digest common.Hash) ([]byte, error) { return l.signForSafe(safe, digest), nil }
	for _, sender := range []client.Key{client.SmartAccount{Account: safe, SignDigest: signForSafe}, delegated} {
		minted := l.transact(&l.Token, erc20.PackMint(sender.Address(), dollars(50)))
		w.must(bridge.Await(w.t.Context(), transfer.MinBlock{protocol.Ashgrove: minted.BlockNumber.Uint64()}))
		signed, err := bridge.Authorize(w.t.Context(), sender, client.Deposit(issuer, 50*protocol.Unit, "gasless"), time.Hour)
		w.must(err)
		_, err = bridge.Submit(w.t.Context(), sponsor, signed)
		w.must(err)
		l.awaitBalance(sender.Address(), 0)
	}
	w.brindle.awaitBalance(issuer, 100)
}

// payABlocklistedRecipient makes a debt, which does not hold up the burn behind it and is paid once Circle allows it.
func (w *world) payABlocklistedRecipient() {
	alice, blocked := w.parties["alice"], common.Address{0xb1}
	w.ashgrove.transact(&w.ashgrove.Token, erc20.PackBlacklist(blocked))
	alice.expect(2, "block", "burn", "40", "--to", blocked.Hex())
	burn := bindings.IMinterBurn{Recipient: blocked, Amount: dollars(40), ChainId: new(big.Int).SetUint64(w.ashgrove.ChainID)}
	tx := w.brindle.transact(&w.brindle.Bridge, minter.PackBurn(burn)).TxHash.Hex()
	alice.expect(0, "released", "burn", "3", "--to", bob.Hex(), "--wait")
	alice.expect(3, "owed", "status", tx, "--wait")

	w.ashgrove.transact(&w.ashgrove.Token, w.contracts.FiatToken.Pack("unBlacklist", blocked))
	alice.expect(0, "released", "relay", tx)
	w.ashgrove.awaitBalance(blocked, 40)
	alice.expect(0, "Sound", "audit")
}

// rob forges deliveries with the keys of three signers, until the monitor has paused both ledgers.
func (w *world) rob(direction protocol.Direction, victims ...string) {
	var stolen []keys.Key
	for _, name := range victims {
		stolen = append(stolen, keys.InMemory(w.parties[name].stealKey()))
	}
	deployment := protocol.Deployment{Ashgrove: w.ashgrove.End, Brindle: w.brindle.End}
	thief := [...]*ledger{w.ashgrove, w.brindle}[direction.Destination()].newThief(deployment.Leg(direction), stolen)
	w.eventually(func() error {
		if thief.step(); thief.stoppedAt.IsZero() {
			return fmt.Errorf("%s is not paused", thief.name)
		}
		return nil
	})
	w.awaitPause()
	w.parties["alice"].expect(1, "unsound", "audit")
	w.parties["admin"].expect(1, "not resuming", "admin", "resume", "--safe-dir", "never")
}

// awaitPruning waits until neither node has the state of the bridge's first block, so that what follows must do without.
func (w *world) awaitPruning() {
	for _, l := range []*ledger{w.ashgrove, w.brindle} {
		w.eventually(func() error {
			err := l.client.Call(nil, "eth_getCode", l.Bridge, hexutil.Uint64(l.DeployedAt))
			if err == nil || !strings.Contains(err.Error(), "not available") {
				return errors.Join(fmt.Errorf("%s has not pruned block %d", l.name, l.DeployedAt), err)
			}
			return nil
		})
	}
}

func (w *world) repair() {
	l, alice := w.ashgrove, w.parties["alice"]
	loot := l.balance(robber)
	if loot == 0 {
		w.t.Fatal("the thief took nothing")
	}
	l.transact(&l.Token, erc20.PackMint(l.Custodian, new(big.Int).SetUint64(uint64(loot))))
	w.govern("repair", "--wait")
	w.govern("resume", "--wait")

	alice.expect(0, "released", "burn", "4", "--to", bob.Hex(), "--wait")
	alice.expect(0, "minted", "deposit", "5", "--to", bob.Hex(), "--wait")
	l.awaitBalance(bob, 2_000+3+4)
	w.brindle.awaitBalance(bob, 5)
	alice.expect(0, "Sound", "audit")
	if backing, supply := l.balance(l.Custodian), w.brindle.view(erc20.PackTotalSupply()); backing != supply {
		w.t.Errorf("%s backs a supply of %s", backing, supply)
	}
}
