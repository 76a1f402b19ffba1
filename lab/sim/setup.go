package sim

import (
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

const (
	unit      = protocol.Unit
	threshold = 3
	timelock  = 3 // seconds
	// Each user starts with this much on either ledger.
	fortune = 100_000_000 * unit
	// coordinatorEther is all that a coordinator has for its fees on each ledger. One that wastes it stalls the run.
	coordinatorEther = 20
)

var (
	vault, minter, dollar     = bindings.NewVault(), bindings.NewMinter(), bindings.NewDollarToken()
	governance, inbox, escrow = bindings.NewGovernance(), bindings.NewInbox(), bindings.NewEscrow()
	backed, slot              = bindings.NewBackedToken(), bindings.NewSlot()

	admin    = common.Address{0xad}
	attacker = common.Address{0xba, 0xd}
	shunned  = common.Address{0x5b} // blocklisted on Ashgrove, and refused on Brindle
	users    = []common.Address{{0xc1}, {0xc2}, {0xc3}}

	dollarAddress = crypto.CreateAddress(admin, 0)
)

const homeID = 1

// cast is a route's contracts, and the keys that send for it.
type cast struct {
	deployer        common.Address
	deployment      protocol.Deployment
	coordinatorKeys []keys.Key
	monitorKey      keys.Key
}

func castOf(route int) cast {
	c := cast{deployer: admin, monitorKey: evmtest.Key("monitor")}
	if route > 0 {
		c.deployer, c.monitorKey = common.Address{0xde, byte(route)}, evmtest.Key("monitor", route)
	}
	c.deployment = evmtest.Deployment(c.deployer, homeID, homeID+1+uint64(route))
	c.deployment.Ashgrove.Token = dollarAddress
	c.coordinatorKeys = []keys.Key{evmtest.Key("coordinator", 2*route), evmtest.Key("coordinator", 2*route+1)}
	return c
}

// terms are one ledger's settings at the start of a run. The depths are its outbox's, and the checkpoint size its inbox's.
type terms struct {
	blockTicks     int
	clockError     time.Duration
	depths         [protocol.Lanes]uint64
	checkpointSize uint64
	// If tagDistance is not zero, the outbox is final by a tag, which moves in a tick with the chance tagPace.
	tagDistance uint64
	tagPace     float64
	feeGwei     uint64 // for each transfer
	takesMany   bool   // A Minter takes any number of deliveries a block, as a Vault always does.
	caps
	limits coordinator.LedgerConfig
	habits
}

type caps = protocol.CapLimits

var ampleCaps = protocol.DefaultCaps

// drawTerms mostly draws short blocks, shallow lanes and small batches, which reach the same states in fewer ticks.
func (w *world) drawTerms() (both [2]terms) {
	lifeSize := w.chance(0.01)
	for s := range both {
		t := &both[s]
		t.blockTicks, t.caps = 1, ampleCaps[s]
		if protocol.Side(s) == protocol.Ashgrove {
			t.blockTicks = w.between(2, 4)
		}
		t.clockError = time.Duration(pick(w, 0, 0, w.between(-4, 4))) * time.Second
		t.depths = w.drawDepths()
		t.checkpointSize = pick[uint64](w, 1, 2, 3, 5, 8, protocol.DefaultPayoutCheckpointSize)
	}
	if lifeSize {
		w.reached("life-size depths")
		both[protocol.Ashgrove].blockTicks, both[protocol.Ashgrove].depths, both[protocol.Brindle].depths = 12, [3]uint64{8, 16, 32}, [3]uint64{3, 6, 12}
	}
	if w.hasTags {
		for _, s := range pick(w, []int{0}, []int{1}, []int{0, 1}) {
			both[s].tagDistance, both[s].tagPace = pick[uint64](w, 1, 10, 30), pick(w, 1, 0.3, 0.1)
		}
	}
	defaults := coordinator.DefaultConfig()
	both[protocol.Ashgrove].limits = w.drawLimits(defaults.Ashgrove, both[protocol.Ashgrove].checkpointSize)
	both[protocol.Brindle].limits = w.drawLimits(defaults.Brindle.LedgerConfig, both[protocol.Brindle].checkpointSize)
	if minter := &both[protocol.Brindle]; w.mintsMany {
		minter.takesMany, minter.blockTicks, minter.blockGas = true, pick(w, 1, 1, 2), pick[uint64](w, 0, 5, 7)*minter.limits.MaxTxGas/2
	}
	return both
}

func (w *world) drawDepths() (depths [protocol.Lanes]uint64) {
	depths[0] = uint64(w.between(2, 5))
	depths[1] = depths[0] + uint64(w.between(0, 3))
	depths[2] = depths[1] + uint64(w.between(0, 3))
	return depths
}

func narrow(depths [protocol.Lanes]uint64) [protocol.Lanes]uint32 {
	return [...]uint32{uint32(depths[0]), uint32(depths[1]), uint32(depths[2])}
}

// drawLimits goes as low as docs/coordinator.md allows: gas for one checkpoint, and bytes for one in each lane.
func (w *world) drawLimits(limits coordinator.LedgerConfig, checkpointSize uint64) coordinator.LedgerConfig {
	const fixedGas, fixedBytes = 423_000 + protocol.DefaultPayoutGas*64/63, 2_545
	const entryBytes = protocol.SegmentHeadSize + protocol.ReleaseSize + common.AddressLength
	if checkpointSize > 8 || w.chance(0.2) {
		return limits
	}
	limits.MaxTxGas = fixedGas + checkpointSize*pick[uint64](w, 1, 1, 2, 5)*limits.GasPerEntry
	limits.MaxTxBytes = fixedBytes + checkpointSize*pick[uint64](w, protocol.Lanes, 5)*entryBytes
	limits.MaxEntriesInFlight = pick(w, 2*checkpointSize, limits.MaxEntriesInFlight, limits.MaxEntriesInFlight)
	return limits
}

func (w *world) newLedger(s protocol.Side, t terms) *ledger {
	end := w.deployment.Leg(s.Outbound()).Source
	clock := w.now.Add(t.clockError - time.Second)
	chain := evmtest.NewChain(end.ChainID, &clock)
	if t.isArbitrum {
		chain.EmulateArbitrum()
	}
	l := &ledger{w: w, Side: s, End: end, terms: t, evm: chain.EVM, sizes: []uint64{t.checkpointSize}, deepest: t.depths[2]}
	l.producer = &producer{baseFee: usualFee, genesis: chain}
	if first := w.routes[0].ledgers[s]; s == protocol.Ashgrove && first != nil {
		l.producer, l.evm = first.producer, first.evm
	}
	l.views = append(l.views, l)
	l.deploy(l.genesis)
	genesis := &block{
		Header: ethrpc.Header{Hash: w.freshHash(), Time: chain.Tip().Time, BaseFee: big.NewInt(usualFee)},
		state:  l.genesis.Tip().State, books: w.openBooks(s, t.depths), answers: map[string][]byte{}, timeless: map[string][]byte{},
	}
	if l != l.views[0] {
		genesis.Header = l.views[0].head().Header
		for _, earlier := range l.views[:len(l.views)-1] {
			earlier.head().state = genesis.state
		}
	}
	l.history, l.blocks = []branch{{blocks: []*block{genesis}}}, map[common.Hash]*block{genesis.Hash: genesis}
	return l
}

// deploy runs the real constructors, and gives the users a fortune on both ledgers, fully backed.
func (l *ledger) deploy(chain *evmtest.Chain) {
	var setup []evmtest.Tx
	call := func(from, to common.Address, input []byte) {
		setup = append(setup, evmtest.Tx{From: from, To: to, Data: input})
	}
	if l.Side == protocol.Ashgrove {
		call(admin, l.Token, dollar.PackBlacklist(shunned))
		for _, user := range users {
			call(admin, l.Token, dollar.PackMint(user, wide(fortune)))
			call(admin, l.Token, dollar.PackMint(l.Custodian, wide(fortune)))
			call(user, l.Token, dollar.PackApprove(l.Bridge, wide(fortune)))
		}
	} else {
		call(admin, l.Custodian, backed.PackSetRefused(shunned, true))
	}
	for _, account := range slices.Concat(users, []common.Address{admin, attacker, l.w.monitorKey.Address()}) {
		chain.Tip().State.SetBalance(account, new(uint256.Int).Lsh(uint256.NewInt(1), 72), 0)
	}
	for _, key := range l.w.coordinatorKeys {
		chain.Tip().State.SetBalance(key.Address(), cost(coordinatorEther, params.Ether), 0)
	}
	settings := evmtest.Settings(l.Side, admin, evmtest.Addresses(signerKeys...), l.w.monitorKey.Address())
	settings.Confirmations, settings.CheckpointSize, settings.Caps, settings.Timelock = narrow(l.depths), uint32(l.checkpointSize), l.caps, timelock
	settings.Coordinators = evmtest.Addresses(l.w.coordinatorKeys...)
	settings.OneDeliveryPerBlock = settings.OneDeliveryPerBlock && !l.takesMany
	settings.FeesGwei = [...]uint64{l.feeGwei, l.feeGwei, l.feeGwei}
	for _, other := range l.w.routes {
		if other != l.w {
			settings.Routes = append(settings.Routes, bridge.RouteTo(other.deployment))
		}
	}
	if l.tagDistance > 0 {
		settings.FinalityTag = protocol.TagFinalized
	}
	must.Do(chain.Deploy(l.w.deployment.Leg(l.Outbound()), l.w.deployer, admin, settings, setup...))
	if l.Side == protocol.Brindle {
		for _, user := range users {
			chain.SetBalance(l.Token, user, uint64(fortune))
		}
	}
	chain.Book(l.Custodian)
	chain.Tip().State.Finalise(chain.Rules.Rules(common.Big1, true, chain.Tip().Time))
}

func wide(amount protocol.Amount) *big.Int { return new(big.Int).SetUint64(uint64(amount)) }
