// Package version1test runs the real contracts of version 1 on two evmtest chains, and has this version take them over.
package version1test

import (
	"cmp"
	_ "embed"
	"math/big"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/testrig/tooltest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// abiText has the calls that differ from this version's. The constructors are listed as the functions Vault and Minter.
//
//go:embed abi.json
var abiText string

var oldABI = must.Get(abi.JSON(strings.NewReader(abiText)))

func pack(function string, arguments ...any) []byte {
	return must.Get(oldABI.Pack(function, arguments...))
}

// World is a bridge of version 1. From Deploy on, the embedded World's methods act on the bridge that takes it over.
type World struct {
	*audittest.World
	// Old is the deployment file of version 1.
	Old protocol.Deployment

	t       testing.TB
	users   []common.Address
	sent    [2]protocol.Checkpoint    // by source
	waiting [2][protocol.Lanes][]byte // the packed entries that RelayOld has yet to deliver

	deployments byte
}

// New deploys version 1. Each user has audittest.Opening dollars and has approved the Vault. Nobody has backed tokens.
func New(t testing.TB, users ...common.Address) *World {
	w, deployers := &World{World: audittest.New(t), t: t, users: users}, [2]common.Address{{0x01, 0xd0}, {0x01, 0xd1}}
	minter := crypto.CreateAddress(deployers[protocol.Brindle], 0)
	w.Old = protocol.Deployment{
		Ashgrove: protocol.End{ChainID: 1, Bridge: crypto.CreateAddress(deployers[protocol.Ashgrove], 0), Token: w.Deployment.Ashgrove.Token, DeployedAt: 1},
		Brindle:  protocol.End{ChainID: 2, Bridge: minter, Token: crypto.CreateAddress(minter, 1), DeployedAt: 1},
	}
	for side, name := range []string{"Vault", "Minter"} {
		route := w.Old.Leg(protocol.Side(side).Outbound())
		arguments := [][]any{{configOf(route), route.Source.Token, uint32(protocol.DefaultPayoutGas)}, {configOf(route), "Old Dollar", "oUSD"}}[side]
		code := must.Get(os.ReadFile(tooltest.InRepository("contracts/test/version1", name+".hex")))
		input := append(common.FromHex(strings.TrimSpace(string(code))), pack(name, arguments...)[4:]...)
		w.Must(w.Source(route.Direction).Mine(evmtest.Creation(deployers[side], input)))
		w.sent[side] = route.Origin()
	}
	for _, user := range users {
		w.Ashgrove.SetBalance(w.Old.Ashgrove.Token, user, uint64(audittest.Opening))
	}
	w.approve(w.Old.Ashgrove)
	return w
}

func settingsOf(side protocol.Side) bridge.Settings {
	return audittest.Settings(side, [3]uint32{1, 1, 1})
}

func configOf(route protocol.Leg) any {
	s := settingsOf(route.Direction.Source())
	var limits [protocol.Lanes]*big.Int
	for lane, limit := range s.LaneLimits {
		limits[lane] = big.NewInt(int64(limit))
	}
	return struct {
		RemoteChain                      *big.Int `abi:"remoteChainId"`
		Remote, RemoteToken, Predecessor common.Address
		LaneLimits                       [protocol.Lanes]*big.Int
		Confirmations                    [protocol.Lanes]uint32
		FinalityTag                      uint8
		CheckpointSize                   uint32
		OneDeliveryPerBlock              bool
		Caps                             bindings.CapLimits
		Terms                            bindings.Terms
		Roles                            bindings.Roles
	}{
		RemoteChain: new(big.Int).SetUint64(route.Destination.ChainID), Remote: route.Destination.Bridge, RemoteToken: route.Destination.Token,
		LaneLimits: limits, Confirmations: s.Confirmations, CheckpointSize: s.CheckpointSize, Caps: bridge.PackCaps(s.Caps),
		Terms: bindings.Terms{Minimum: common.Big1, FeeRecipient: s.FeeRecipient},
		Roles: bindings.Roles{Admin: s.Admin, Guardian: s.Guardian, Signers: s.Signers, Threshold: s.Threshold, Timelock: s.Timelock},
	}
}

func (w *World) approve(vault protocol.End) {
	for _, user := range w.users {
		w.Must(w.Ashgrove.Mine(evmtest.Tx{From: user, To: vault.Token, Data: audittest.Dollar.PackApprove(vault.Bridge, big.NewInt(1<<62))}))
	}
}

// CallOld calls an end of version 1 in a block of its own, and returns the transaction. Its deposit, burn and payDebt are
// those of this version.
func (w *World) CallOld(side protocol.Side, from common.Address, data []byte) common.Hash {
	w.t.Helper()
	ledger, end := w.Source(side.Outbound()), w.Old.End(side).Bridge
	w.Must(ledger.Mine(evmtest.Tx{From: from, To: end, Data: data}))
	for _, log := range ledger.Tip().Logs {
		if log.Topics[0] != version1.QueuedTopic {
			continue
		}
		lane := log.Topics[1][common.HashLength-1]
		for _, record := range version1.RecordsOf(log.Data) {
			w.queue(side, lane, record[:len(record)-common.HashLength])
		}
	}
	return ledger.Tip().Hash
}

func (w *World) queue(source protocol.Side, lane byte, entry []byte) {
	sent := &w.sent[source][lane]
	w.waiting[source][lane] = append(w.waiting[source][lane], entry...)
	sent.Count, sent.Hash = sent.Count+1, crypto.Keccak256Hash(sent.Hash[:], entry)
}

// ForgeOld delivers a transfer of the first lane that nobody has sent, as a thief with the signers' keys can.
func (w *World) ForgeOld(direction protocol.Direction, payment version1.Payment) {
	w.t.Helper()
	kind, deadline := protocol.Burn, [5]byte{}
	if direction == protocol.Deposits {
		kind, deadline[0] = protocol.Deposit, 0xff
	}
	amount := big.NewInt(int64(payment.Amount)).FillBytes(make([]byte, 6))
	w.queue(direction.Source(), 0, slices.Concat([]byte{byte(kind)}, payment.To[:], payment.To[:], amount, deadline[:]))
	w.RelayOld()
}

func (w *World) view(side protocol.Side, contract common.Address, input []byte) common.Hash {
	node := &evmtest.Node{Chain: w.Source(side.Outbound()).Chain}
	return common.Hash(must.Get(node.Call(w.t.Context(), ethereum.CallMsg{To: &contract, Data: input}, node.Tip().Hash)))
}

func (w *World) partOf(side protocol.Side, input []byte) common.Address {
	return common.BytesToAddress(w.view(side, w.Old.End(side).Bridge, input).Bytes())
}

func ordersOf(payments ...version1.Payment) (deposits []bindings.IVaultDeposit, burns []bindings.IMinterBurn) {
	for _, p := range payments {
		amount := big.NewInt(int64(p.Amount))
		deposits = append(deposits, bindings.IVaultDeposit{Recipient: p.To, Amount: amount, Ref: p.Ref})
		burns = append(burns, bindings.IMinterBurn{Recipient: p.To, Amount: amount, Ref: p.Ref, ChainId: common.Big1})
	}
	return deposits, burns
}

// SendOld makes a deposit or a burn. Version 1 refuses its reference if the sender has sent a batch.
func (w *World) SendOld(direction protocol.Direction, from common.Address, payment version1.Payment) common.Hash {
	w.t.Helper()
	deposits, burns := ordersOf(payment)
	side := direction.Source()
	return w.CallOld(side, from, [][]byte{bridge.Endpoint.PackDeposit(deposits[0]), bridge.Minter.PackBurn(burns[0])}[side])
}

// SendOldBatch makes a batch of deposits or burns. Like version 1 itself, it does not check the references.
func (w *World) SendOldBatch(direction protocol.Direction, from common.Address, payments ...version1.Payment) common.Hash {
	w.t.Helper()
	deposits, burns := ordersOf(payments...)
	side := direction.Source()
	sequence := w.view(side, w.partOf(side, bridge.Endpoint.PackReferences()), pack("sequenceOf", from))
	if direction == protocol.Deposits {
		return w.CallOld(side, from, pack("depositMany", deposits, sequence))
	}
	return w.CallOld(side, from, pack("burnMany", burns, sequence))
}

// RelayOld delivers all that version 1 has queued. A payout to someone whom Issue has blacklisted becomes a debt.
func (w *World) RelayOld() {
	w.t.Helper()
	for _, source := range protocol.Sides {
		if len(slices.Concat(w.waiting[source][:]...)) == 0 {
			continue
		}
		route := w.Old.Leg(source.Outbound())
		route.Destination.Inbox = route.Destination.Bridge // Version 1 signed in the domain of the end.
		epoch := w.view(source.Other(), route.Destination.Bridge, bridge.Inbox.PackEpoch()).Big().Uint64()
		signed := bindings.IDeliveryAttestation{Signatures: evmtest.Sign(route.Digest(epoch, w.sent[source]), audittest.Signers...)}
		var runs [protocol.Lanes]struct {
			Attestation uint8
			Entries     []byte
		}
		for lane, sent := range w.sent[source] {
			signed.Checkpoint[lane] = bindings.Position{Count: sent.Count, Hash: sent.Hash}
			runs[lane].Entries, w.waiting[source][lane] = w.waiting[source][lane], nil
		}
		w.CallOld(source.Other(), audittest.Admin, pack("deliver", []bindings.IDeliveryAttestation{signed}, runs))
	}
}

// Deploy creates a bridge that can take over, and makes its file the world's.
func (w *World) Deploy() {
	w.t.Helper()
	var settings [2]bridge.Settings
	var layouts [2]bridge.Layout
	ends := []*protocol.End{&w.Deployment.Ashgrove, &w.Deployment.Brindle}
	for i, end := range ends {
		side := protocol.Side(i)
		settings[side] = settingsOf(side)
		settings[side].Inherited.Governance = w.partOf(side, bridge.Endpoint.PackGovernance())
		layouts[side] = bridge.Layout{Deployer: common.Address{0x02, 0xd0, byte(side), w.deployments}, Parts: settings[side].Parts(side, protocol.End{})}
		*end = layouts[side].End(w.Old.End(side))
		end.Governance = settings[side].Inherited.Governance
		end.DeployedAt = w.Source(side.Outbound()).Tip().Number + uint64(len(slices.DeleteFunc(slices.Clone(layouts[side].Parts), bridge.Part.IsModuleOrRecord)))
	}
	for i, end := range ends {
		side := protocol.Side(i)
		ledger, route := w.Source(side.Outbound()), w.Deployment.Leg(side.Outbound())
		for _, part := range layouts[side].Parts {
			tx := evmtest.Creation(layouts[side].Deployer, settings[side].Creation(part, layouts[side], route).Input())
			// The modules and records join the last block, since the indexes that earlier releases wrote for tests name the later blocks.
			if tip := ledger.Tip(); part.IsModuleOrRecord() {
				receipt, err := ledger.Apply(tip.Header, tip.State, tx)
				w.Must(cmp.Or(err, receipt.Err))
				tip.Txs = append(tip.Txs, tx)
				continue
			}
			w.Must(ledger.Mine(tx))
			end.CreatedIn = append(end.CreatedIn, ledger.Tip().Number)
		}
	}
	w.deployments++
}

// Close calls Deploy, and closes version 1.
func (w *World) Close() {
	w.t.Helper()
	w.Deploy()
	for _, side := range protocol.Sides {
		ledger, route := w.Source(side.Outbound()), w.Deployment.Leg(side.Outbound())
		closing := version1.PackClose(route.Source.Custodian)
		notice := bridge.Governance.PackSchedule(route.Source.Version1, closing)
		w.Must(ledger.Mine(evmtest.Tx{From: audittest.Admin, To: w.partOf(side, bridge.Endpoint.PackGovernance()), Data: notice}))
		w.CallOld(side, audittest.Admin, closing)
	}
}

// HandOverOld follows Close, and has version 1 hand over on these ledgers.
func (w *World) HandOverOld(sides ...protocol.Side) {
	w.t.Helper()
	for _, side := range sides {
		digest := w.view(side, w.Old.End(side).Bridge, pack("handoverDigest"))
		w.CallOld(side, audittest.Admin, version1.PackHandOver(evmtest.Sign(digest, audittest.Signers...)))
	}
}

// TakeOver closes version 1, drains it and hands over. The users then approve the new Vault.
func (w *World) TakeOver() {
	w.t.Helper()
	w.Close()
	w.RelayOld()
	w.HandOverOld(protocol.Brindle, protocol.Ashgrove)
	w.approve(w.Deployment.Ashgrove)
}
