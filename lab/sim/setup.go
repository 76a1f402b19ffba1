package sim

import (
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/coordinator"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/protocol"
)

// side is a ledger, and also the direction of which it is the source.
type side int

const (
	ashgrove side = iota
	brindle
)

func (s side) direction() protocol.Direction { return protocol.Directions[s] }
func (s side) String() string                { return s.direction().Source() }

const (
	unit      = protocol.Unit
	threshold = 3
	timelock  = 3 // seconds
	// Each user starts with this much on either ledger.
	fortune = 100_000_000 * unit
)

var (
	vault, minter, dollar = bindings.NewVault(), bindings.NewMinter(), bindings.NewDollarToken()

	admin    = common.Address{0xad}
	attacker = common.Address{0xba, 0xd}
	shunned  = common.Address{0x5b} // blocklisted on Ashgrove, and refused on Brindle
	users    = []common.Address{{0xc1}, {0xc2}, {0xc3}}

	deployment = protocol.Deployment{
		Ashgrove: protocol.End{ChainID: 1, Token: crypto.CreateAddress(admin, 0), Bridge: crypto.CreateAddress(admin, 1)},
		Brindle: protocol.End{
			ChainID: 2, Token: crypto.CreateAddress(crypto.CreateAddress(admin, 2), 1), Bridge: crypto.CreateAddress(admin, 2),
		},
	}
)

func newKey(name ...any) keys.Key {
	return keys.InMemory(crypto.ToECDSAUnsafe(crypto.Keccak256(fmt.Append(nil, name...))))
}

// terms are one ledger's settings for a run.
type terms struct {
	blockTicks     int
	clockError     time.Duration
	depths         [protocol.Lanes]uint64
	checkpointSize uint64
	caps
	limits coordinator.Ledger
}

type caps struct{ daily, burst protocol.Amount }

var ampleCaps = caps{protocol.DefaultDailyCap, protocol.DefaultBurstCap}

// drawTerms mostly draws short blocks, shallow lanes and small batches, which reach the same states in fewer ticks.
func (w *world) drawTerms() (both [2]terms) {
	lifeSize := w.chance(0.01)
	for s := range both {
		t := &both[s]
		t.blockTicks, t.caps = 1, ampleCaps
		if side(s) == ashgrove {
			t.blockTicks = w.between(2, 4)
		}
		t.clockError = time.Duration(pick(w, 0, 0, w.between(-4, 4))) * time.Second
		t.depths[0] = uint64(w.between(2, 5))
		t.depths[1] = t.depths[0] + uint64(w.between(0, 3))
		t.depths[2] = t.depths[1] + uint64(w.between(0, 3))
		t.checkpointSize = pick[uint64](w, 1, 2, 3, 5, 8, protocol.DefaultPayoutCheckpointSize)
	}
	if lifeSize {
		w.reached("life-size depths")
		both[ashgrove].blockTicks, both[ashgrove].depths, both[brindle].depths = 12, [3]uint64{8, 16, 32}, [3]uint64{3, 6, 12}
	}
	defaults := coordinator.DefaultConfig()
	both[ashgrove].limits = w.drawLimits(defaults.Ashgrove, both[brindle].checkpointSize)
	both[brindle].limits = w.drawLimits(defaults.Brindle, both[ashgrove].checkpointSize)
	return both
}

// drawLimits goes as low as docs/coordinator.md allows: gas for one checkpoint, and bytes for one in each lane.
func (w *world) drawLimits(limits coordinator.Ledger, checkpointSize uint64) coordinator.Ledger {
	const fixedGas, fixedBytes = 646_000, 2_860
	if checkpointSize > 8 || w.chance(0.2) {
		return limits
	}
	limits.MaxTxGas = fixedGas + checkpointSize*pick[uint64](w, 1, 1, 2, 5)*limits.GasPerEntry
	limits.MaxTxBytes = fixedBytes + checkpointSize*pick[uint64](w, protocol.Lanes, 5)*protocol.EntrySize
	limits.MaxEntriesInFlight = pick(w, 2*checkpointSize, limits.MaxEntriesInFlight, limits.MaxEntriesInFlight)
	return limits
}

func (w *world) newLedger(s side, t terms) *ledger {
	end := deployment.Route(s.direction()).Source
	l := &ledger{w: w, side: s, End: end, terms: t, machine: newMachine(end.ChainID), baseFee: usualFee}
	genesis := &block{
		Header: chain.Header{Hash: w.freshHash(), Time: uint64(w.now.Add(t.clockError).Unix()) - 1, BaseFee: big.NewInt(usualFee)},
		state:  must(state.New(types.EmptyRootHash, state.NewDatabaseForTesting())),
		books:  openBooks(s), answers: map[string][]byte{}, timeless: map[string][]byte{},
	}
	l.deploy(genesis)
	l.history, l.blocks = []branch{{blocks: []*block{genesis}}}, map[common.Hash]*block{genesis.Hash: genesis}
	return l
}

// deploy runs the real constructors, and gives the users a fortune on both ledgers, fully backed.
func (l *ledger) deploy(genesis *block) {
	evm := &runtime.Config{ChainConfig: l.machine.config, State: genesis.state, Time: genesis.Time}
	create := func(nonce uint64, contract *bind.MetaData, arguments []byte) {
		evm.Origin = admin
		evm.State.SetNonce(admin, nonce, 0)
		_, address, _, err := runtime.Create(append(common.FromHex(contract.Bin), arguments...), evm)
		must(address, err)
	}
	call := func(from, to common.Address, input []byte) {
		evm.Origin = from
		output, _, err := runtime.Call(to, input, evm)
		must(output, err)
	}

	if l.side == ashgrove {
		create(0, &bindings.DollarTokenMetaData, dollar.PackConstructor(admin))
		create(1, &bindings.VaultMetaData, vault.PackConstructor(l.config(), l.Token))
		call(admin, l.Token, dollar.PackBlacklist(shunned))
		for _, user := range users {
			call(admin, l.Token, dollar.PackMint(user, wide(fortune)))
			call(admin, l.Token, dollar.PackMint(l.Bridge, wide(fortune)))
			call(user, l.Token, dollar.PackApprove(l.Bridge, wide(fortune)))
		}
	} else {
		create(2, &bindings.MinterMetaData, minter.PackConstructor(l.config()))
		call(admin, l.Bridge, minter.PackSetRefused(shunned, true))
		for _, user := range users {
			call(l.Bridge, l.Token, dollar.PackMint(user, wide(fortune)))
		}
	}
	for _, account := range slices.Concat(users, []common.Address{admin, attacker, monitorKey.Address()}, addresses(coordinatorKeys)) {
		evm.State.SetBalance(account, new(uint256.Int).Lsh(uint256.NewInt(1), 72), 0)
	}
	evm.State.Finalise(l.machine.config.Rules(common.Big0, true, genesis.Time))
}

func (l *ledger) config() bindings.Config {
	remote := deployment.Route(l.direction()).Destination
	return bindings.Config{
		RemoteChainId: new(big.Int).SetUint64(remote.ChainID), Remote: remote.Bridge, RemoteToken: remote.Token,
		Depths:         [3]uint32{uint32(l.depths[0]), uint32(l.depths[1]), uint32(l.depths[2])},
		CheckpointSize: uint32(l.checkpointSize),
		Signers:        addresses(signerKeys), Threshold: threshold,
		DailyCap: uint64(l.daily), BurstCap: uint64(l.burst),
		Admin: admin, Monitors: []common.Address{monitorKey.Address()}, Timelock: timelock,
	}
}

// addresses are in the order that the contracts want.
func addresses(of []keys.Key) (sorted []common.Address) {
	for _, key := range of {
		sorted = append(sorted, key.Address())
	}
	slices.SortFunc(sorted, common.Address.Cmp)
	return sorted
}

func wide(amount protocol.Amount) *big.Int { return new(big.Int).SetUint64(uint64(amount)) }
