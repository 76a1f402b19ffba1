package audit_test

import (
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/history"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
)

// oldBridge is a bridge of version 1, from its released code, on a world's ledgers.
type oldBridge struct {
	*audittest.World
	t    *testing.T
	ends [2]protocol.End
}

func words(values ...uint64) (packed []byte) {
	for _, value := range values {
		packed = append(packed, common.BigToHash(new(big.Int).SetUint64(value)).Bytes()...)
	}
	return packed
}

func word(address common.Address) []byte { return common.LeftPadBytes(address[:], common.HashLength) }

func newOldBridge(t *testing.T) oldBridge {
	o, deployers := oldBridge{World: audittest.New(t, alice), t: t}, [2]common.Address{{0x01, 0xa}, {0x01, 0xb}}
	minter := crypto.CreateAddress(deployers[protocol.Brindle], 0)
	o.ends = [2]protocol.End{
		{ChainID: 1, Bridge: crypto.CreateAddress(deployers[protocol.Ashgrove], 0), Token: vault.Token},
		{ChainID: 2, Bridge: minter, Token: crypto.CreateAddress(minter, 1)},
	}
	roles := bindings.Roles{Admin: audittest.Admin, Guardian: common.Address{0x9a}, Signers: evmtest.Addresses(audittest.Signers...), Threshold: 3, Timelock: 1}
	for _, side := range protocol.Sides {
		// contracts/test/version1/Version1.sol declares this structure.
		remote, limits := o.ends[side.Other()], protocol.DefaultLaneLimits
		config := slices.Concat(words(remote.ChainID), word(remote.Bridge), word(remote.Token), words(0),
			words(uint64(limits[0]), uint64(limits[1]), uint64(limits[2])), words(1, 1, 1), words(0, 400, 0), words(1<<50, 1<<50, 1),
			words(1, 0, 0, 0), word(audittest.Admin), words(22*32), bridge.Governance.PackConstructor(roles)[32:])
		arguments := slices.Concat(words(3*32), word(vault.Token), words(protocol.DefaultPayoutGas), config)
		if side == protocol.Brindle { // The token has no name or symbol.
			arguments = slices.Concat(words(4*32, 3*32, 3*32, 0), config)
		}
		code := must.Get(os.ReadFile("../../contracts/test/version1/" + side.Contract() + ".hex"))
		o.Must(o.Source(side.Outbound()).Mine(evmtest.Creation(deployers[side], append(common.FromHex(strings.TrimSpace(string(code))), arguments...))))
	}
	o.call(protocol.Ashgrove, alice, vault.Token, audittest.Dollar.PackApprove(o.ends[protocol.Ashgrove].Bridge, big.NewInt(1<<62)))
	return o
}

func (o oldBridge) call(side protocol.Side, from, to common.Address, data ...[]byte) {
	o.t.Helper()
	o.Must(o.Source(side.Outbound()).Mine(evmtest.Tx{From: from, To: to, Data: slices.Concat(data...)}))
}

func selector(signature string) []byte { return crypto.Keccak256([]byte(signature))[:4] }

func (o oldBridge) view(side protocol.Side, signature string) []byte {
	ledger := o.Source(side.Outbound())
	return must.Get(bridge.View(o.t.Context(), ledger, o.ends[side].Bridge, ledger.Tip().Hash, selector(signature), func(b []byte) ([]byte, error) { return b, nil }))
}

// carry sends and delivers the first transfer of a direction.
func (o oldBridge) carry(direction protocol.Direction, send []byte) {
	source, to := direction.Source(), o.ends[direction.Destination()]
	o.call(source, alice, o.ends[source].Bridge, send)
	var entry []byte
	for _, log := range o.Source(direction).Tip().Logs {
		if log.Address == o.ends[source].Bridge {
			entry = log.Data[6*32:][:52]
		}
	}
	checkpoint := protocol.Route{Source: o.ends[source], Destination: to}.Origin()
	checkpoint[0] = protocol.Position{Count: 1, Hash: crypto.Keccak256Hash(checkpoint[0].Hash[:], entry)}
	to.Inbox = to.Bridge
	signed := bindings.IDeliveryAttestation{Signatures: evmtest.Sign(protocol.Route{Destination: to}.Digest(0, checkpoint), audittest.Signers...)}
	for lane, position := range checkpoint {
		signed.Checkpoint[lane] = bindings.Position{Count: position.Count, Hash: position.Hash}
	}
	runs := [protocol.Lanes]struct {
		Attestation uint8
		Entries     []byte
	}{{Entries: entry}}
	runsType := must.Get(abi.NewType("tuple[3]", "", []abi.ArgumentMarshaling{{Name: "attestation", Type: "uint8"}, {Name: "entries", Type: "bytes"}}))
	inputs := abi.Arguments{bridge.Minter.GetABI().Methods["deliver"].Inputs[0], {Type: runsType}}
	deliver := abi.NewMethod("deliver", "deliver", abi.Function, "", false, false, inputs, nil)
	o.call(source.Other(), alice, to.Bridge, deliver.ID, must.Get(inputs.Pack([]bindings.IDeliveryAttestation{signed}, runs)))
}

// deployHeirs makes the bridge that is to take over the world's.
func (o oldBridge) deployHeirs() {
	var settings [2]bridge.Settings
	var layouts [2]bridge.Layout
	var ends [2]protocol.End
	for _, side := range protocol.Sides {
		settings[side] = audittest.Settings(side, [3]uint32{1, 1, 1})
		settings[side].Inherited.Governance = common.BytesToAddress(o.view(side, "governance()"))
		layouts[side] = bridge.Layout{Deployer: common.Address{0x02, byte(side)}, Parts: settings[side].Parts()}
		ends[side] = layouts[side].End(o.ends[side])
		ends[side].DeployedAt = o.Source(side.Outbound()).Tip().Number + uint64(len(layouts[side].Parts))
	}
	o.Deployment = protocol.Deployment{Ashgrove: ends[protocol.Ashgrove], Brindle: ends[protocol.Brindle]}
	for side, layout := range layouts {
		for _, part := range layout.Parts {
			direction := protocol.Directions[side]
			o.Must(o.Source(direction).Mine(evmtest.Creation(layout.Deployer, settings[side].Creation(part, layout, o.Deployment.Route(direction)).Input())))
		}
	}
}

func (o oldBridge) handOver(side protocol.Side) {
	old, closing := o.ends[side].Bridge, slices.Concat(selector("close(address)"), word(o.End(side).Custodian))
	o.Must(o.Govern(side.Inbound(), bridge.Governance.PackSchedule(old, closing)))
	o.call(side, audittest.Admin, old, closing)
	signatures := evmtest.Sign(common.Hash(o.view(side, "handoverDigest()")), audittest.Signers...)
	o.call(side, audittest.Admin, old, selector("handOver(bytes)"), words(32, uint64(len(signatures))), signatures)
}

// Version 1 mints and parks after its heirs are deployed, so the supply, the balance and a debt come with no log of theirs.
func TestABridgeThatTakesOverVersion1IsSoundAtEveryStep(t *testing.T) {
	for _, first := range protocol.Sides {
		t.Run(first.String()+" first", func(t *testing.T) {
			o := newOldBridge(t)
			check := func(step string, isWaiting bool, owed protocol.Amount) {
				t.Helper()
				for _, r := range []*audit.Report{o.Audit(), o.FullAudit(), discovered(t, o.World)} {
					if !r.Sound || len(r.History) > 0 || r.Waiting != isWaiting || strings.Contains(r.String(), "P3 hold") == isWaiting ||
						r.Supply != 6*ten || !isWaiting && (r.Backing != r.Supply || r.Owed != owed) {
						t.Fatalf("%s:\n%s", step, r)
					}
				}
			}
			o.deployHeirs()
			o.carry(protocol.Deposits, bridge.Endpoint.PackDeposit(bindings.IVaultDeposit{Recipient: alice, Amount: big.NewInt(int64(9 * ten))}))
			o.Issue(audittest.Dollar.PackBlacklist(bob))
			o.carry(protocol.Payouts, bridge.Minter.PackBurn(bindings.IMinterBurn{Amount: big.NewInt(int64(3 * ten)), ChainId: common.Big1, Recipient: bob}))
			check("deployed", true, 0)
			o.handOver(first)
			check("one has handed over", true, 0)
			o.handOver(first.Other())
			check("both have", false, 3*ten)

			// A forgery follows the inherited debt, and a call made by hand strikes a part of each.
			o.Must(o.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: bob, Amount: 2 * ten}))
			o.OnBoth(bridge.Endpoint.PackPause())
			o.Strike(bob, 2*ten, 2*ten)
			seize(o.World, 1)
			if got := o.Plan().WrongDebts; !slices.Equal(got, []history.WrongDebt{{Creditor: bob, NotDue: ten, Missing: ten}}) {
				t.Errorf("the wrong debts are %v", got)
			}
			o.Repair()
			o.Resume()
			o.Issue(audittest.Dollar.PackUnBlacklist(bob))
			o.PayDebt(bob)
			o.call(protocol.Ashgrove, alice, vault.Token, audittest.Dollar.PackApprove(o.InService(protocol.Ashgrove), big.NewInt(1<<62)))
			o.Send(protocol.Deposits, alice, alice, ten)
			o.Relay()
			r, got := o.FullAudit(), dollarsOf(t, o.World, bob)
			if !r.Sound || r.Backing != 7*ten || got != 3*ten || !slices.Equal(kinds(r.History), []audit.Kind{audit.Unbacked, audit.Unexplained}) {
				t.Errorf("Bob got %s:\n%s", got, r)
			}
		})
	}
}

func TestAProgressFileOfVersion1StartsTheReplayAgain(t *testing.T) {
	w, replay := honest(t), audit.Replay{File: filepath.Join(t.TempDir(), "progress.json")}
	w.Must(os.WriteFile(replay.File, must.Get(os.ReadFile("testdata/progress-9d57691")), 0o600))
	s, err := replay.ReadNewest(t.Context(), w.Ledgers(), w.Fresh())
	if w.Must(err); audit.Judge(s, 0, 0).String() != w.FullAudit().String() {
		t.Errorf("wrong report:\n%s", audit.Judge(s, 0, 0))
	}
}
