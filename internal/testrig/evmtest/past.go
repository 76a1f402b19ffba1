package evmtest

import (
	"encoding/binary"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// OldCounts is how many entries each lane of an aged bridge has queued and delivered, in each direction. Lanes 0 and 1
// were busy all year, and lane 2 has been idle for the last six months.
var OldCounts = [protocol.Lanes]uint64{1_000_000_000, 16_000_000, 6_400}

// BlockSeconds is the block time of each ledger's made-up past.
var BlockSeconds = [2]uint64{protocol.Ashgrove: 12, protocol.Brindle: 1}

const (
	yearSeconds = uint64(365 * 24 * time.Hour / time.Second)
	keptStates  = 128
	// linkedChunks is how many of each lane's newest chunks really fold to the next. Nobody can compute a billion hashes
	// in a test, so older logs are well formed, but only each odd chunk folds to the next, from a made-up hash.
	linkedChunks = 32
)

// past is the year before a chain's first real block. Its headers and logs are made up on demand.
type past struct {
	route  protocol.Leg // from this ledger
	blocks uint64
	wait   uint64 // blocks from an entry to its delivery
	end    uint64 // the time of the first real block
	// hashes has, for each source and lane, the running hashes from the first linked chunk on.
	hashes [2][protocol.Lanes][]common.Hash
}

// Age makes the bridge at the route's source a year old: its lanes stand at OldCounts with nothing in flight, and its
// block numbers start a year in. Call it on both chains, after Deploy and before any transfer or Node. The present state
// fills the 128 blocks that a pruned node keeps, so Blocks no longer starts at block 0: use Tip and At.
//
// Serve the chain with Pruned.
func (c *Chain) Age(route protocol.Leg) { c.AgeWithWait(route, 0) }

// AgeWithWait is Age for a bridge that delivered each entry so many seconds after it was queued, and not at once.
func (c *Chain) AgeWithWait(route protocol.Leg, seconds uint64) {
	side, world := route.Direction.Source(), c.Tip().State.Copy()
	p := &past{route: route, wait: seconds / BlockSeconds[side], blocks: yearSeconds / BlockSeconds[side], end: c.now() - (keptStates-1)*BlockSeconds[side]}
	back := protocol.Leg{Direction: route.Direction.Reverse(), Source: route.Destination, Destination: route.Source}
	for keeper, r := range map[common.Address]protocol.Leg{route.Source.Bridge: route, route.Source.Inbox: back} {
		for lane, origin := range r.Origin() {
			position, chunks := origin, OldCounts[lane]/protocol.ChunkSize
			for range min(chunks, linkedChunks) + 1 {
				p.hashes[r.Direction.Source()][lane] = append(p.hashes[r.Direction.Source()][lane], position.Hash)
				for range protocol.ChunkSize {
					position = position.Extend(oldEntry(r.Direction, lane))
				}
			}
			setTally(world, keeper, origin.Hash, p.tally(r.Direction, lane, chunks))
		}
	}
	c.Tip().State = world
	c.Book(route.Source.Custodian) // No call has booked the made-up payouts.
	world = c.Tip().State

	blocks := make([]Block, keptStates)
	for i := range blocks {
		blocks[i] = Block{Header: p.header(p.blocks + uint64(i)), State: world}
	}
	c.past, c.History = p, nil
	c.publish(blocks)
}

// Pruned returns a node that keeps 128 states, behind a hosted provider's limits and 50 ms away. It adds to the meter.
func Pruned(node *Node, meter *bridgetest.Meter) *bridgetest.Provider {
	node.KeepsStates = keptStates
	return bridgetest.Hosted(node, 50*time.Millisecond, meter)
}

// setTally overwrites the Tally whose hash is seed. Finding it by that hash avoids depending on the storage layout.
func setTally(world *state.StateDB, contract common.Address, seed common.Hash, tally bindings.Tally) {
	for slot := byte(1); slot != 0; slot++ {
		if world.GetState(contract, common.Hash{31: slot}) == seed {
			var packed common.Hash
			binary.BigEndian.PutUint64(packed[:8], tally.BlockNumber)
			tally.Value.FillBytes(packed[8:24])
			binary.BigEndian.PutUint64(packed[24:], tally.Count)
			world.SetState(contract, common.Hash{31: slot - 1}, packed)
			world.SetState(contract, common.Hash{31: slot}, tally.Hash)
			return
		}
	}
	panic("only a bridge with no transfers can be aged")
}

var oldSender, oldRecipient = common.Address{0x01, 0xd0}, common.Address{0x01, 0xd1}

// oldTable is the hash of the table of recipients of every made-up payout.
var oldTable = crypto.Keccak256Hash(oldRecipient[:])

func oldEntry(direction protocol.Direction, lane int) protocol.Entry {
	entry := protocol.Entry{Kind: protocol.Burn, Recipient: oldRecipient, Amount: protocol.Unit}
	if lane > 0 {
		entry.Amount += protocol.DefaultLaneLimits[lane-1]
	}
	if direction == protocol.Deposits {
		entry.Kind, entry.Sender, entry.Detail = protocol.Deposit, oldSender, 1<<39
	}
	return entry
}

func (p *past) header(number uint64) ethrpc.Header {
	hashOf := func(number uint64) (hash common.Hash) {
		binary.BigEndian.PutUint64(hash[16:], p.route.Source.ChainID)
		binary.BigEndian.PutUint64(hash[24:], number)
		return hash
	}
	seconds := BlockSeconds[p.route.Direction.Source()]
	return ethrpc.Header{
		Number: number, Hash: hashOf(number), Parent: hashOf(number - 1), Time: p.end + number*seconds - p.blocks*seconds, BaseFee: common.Big1,
	}
}

// numberOf returns the number of a made-up block. It works on a nil past, which has none.
func (p *past) numberOf(hash common.Hash) (number uint64, found bool) {
	number = binary.BigEndian.Uint64(hash[24:])
	return number, p != nil && number < p.blocks && p.header(number).Hash == hash
}

// busyBlocks is how many blocks, from block 1 on, a lane's chunks are evenly spread over.
func (p *past) busyBlocks(lane int) uint64 {
	if lane == protocol.Lanes-1 {
		return p.blocks / 2
	}
	return p.blocks - 1 - p.wait
}

// delay is how many blocks later than busyBlocks says a direction's logs come.
func (p *past) delay(direction protocol.Direction) uint64 {
	if direction == p.route.Direction {
		return 0
	}
	return p.wait
}

// tally returns a lane after some whole chunks.
func (p *past) tally(direction protocol.Direction, lane int, chunks uint64) bindings.Tally {
	all, hashes := OldCounts[lane]/protocol.ChunkSize, p.hashes[direction.Source()][lane]
	tally := bindings.Tally{Count: chunks * protocol.ChunkSize, BlockNumber: (chunks*p.busyBlocks(lane) + all - 1) / all}
	if chunks > 0 {
		tally.BlockNumber += p.delay(direction)
	}
	tally.Value, tally.Hash = big.NewInt(int64(tally.Count)*int64(oldEntry(direction, lane).Amount)), common.BigToHash(big.NewInt(int64(chunks)))
	if behind := all - chunks; behind < uint64(len(hashes)) {
		tally.Hash = hashes[uint64(len(hashes))-1-behind]
	} else if chunks > 0 && chunks%2 == 0 {
		position := protocol.Position{Hash: common.BigToHash(big.NewInt(int64(chunks - 1)))}
		for range protocol.ChunkSize {
			position = position.Extend(oldEntry(direction, lane))
		}
		tally.Hash = position.Hash
	}
	return tally
}

// logs makes up the Queued and Delivered logs of some blocks, each a whole chunk, and one Recipients log for each
// block of payouts.
func (p *past) logs(query ethereum.FilterQuery, from, to uint64) (logs []types.Log) {
	for number := max(from, 1); number <= to && number < p.blocks; number++ {
		needsTable := p.route.Direction == protocol.Deposits
		for _, direction := range protocol.Directions {
			for lane := range protocol.Lanes {
				all, busy := OldCounts[lane]/protocol.ChunkSize, p.busyBlocks(lane)
				at := number - min(number, p.delay(direction))
				for chunk := (max(at, 1) - 1) * all / busy; chunk < min(at*all/busy, all); chunk++ {
					if needsTable && direction == protocol.Payouts {
						if log := p.recipients(number); bridgetest.Matches(query, log) {
							log.Index = uint(len(logs))
							logs = append(logs, log)
						}
						needsTable = false
					}
					if log := p.log(direction, lane, chunk, number); bridgetest.Matches(query, log) {
						log.Index, log.Data = uint(len(logs)), p.data(direction, lane, chunk)
						logs = append(logs, log)
					}
				}
			}
		}
	}
	return logs
}

func (p *past) log(direction protocol.Direction, lane int, chunk, block uint64) types.Log {
	topics := []common.Hash{bridge.DeliveredTopic, {31: byte(lane)}, {}, common.BytesToHash(oldSender[:])}
	binary.BigEndian.PutUint64(topics[2][24:], chunk)
	if direction == p.route.Direction {
		topics[0] = bridge.QueuedTopic
	} else {
		topics = topics[:3]
	}
	hash := p.header(block).Hash
	return types.Log{Address: p.route.Source.Bridge, Topics: topics, BlockNumber: block, BlockHash: hash, TxHash: hash}
}

func (p *past) recipients(block uint64) types.Log {
	hash := p.header(block).Hash
	return types.Log{
		Address: p.route.Source.Bridge, Topics: []common.Hash{bridge.RecipientsTopic, oldTable}, Data: oldRecipients,
		BlockNumber: block, BlockHash: hash, TxHash: hash,
	}
}

var oldRecipients = eventData("Recipients", oldRecipient[:])

func (p *past) data(direction protocol.Direction, lane int, chunk uint64) []byte {
	before, entries := p.tally(direction, lane, chunk), slices.Repeat([]protocol.Entry{oldEntry(direction, lane)}, protocol.ChunkSize)
	switch direction { // Every entry was credited, so both masks are zero.
	case p.route.Direction:
		return bridgetest.QueuedData(before, entries)
	case protocol.Deposits:
		return eventData("Delivered", before, common.Big0, common.Big0, common.Hash{}, protocol.AppendSegments(nil, entries, nil))
	}
	return eventData("Delivered", before, common.Big0, common.Big0, oldTable, protocol.AppendSegments(nil, entries, new(protocol.Table)))
}

func eventData(event string, arguments ...any) []byte {
	data, err := bridge.Endpoint.GetABI().Events[event].Inputs.NonIndexed().Pack(arguments...)
	if err != nil {
		panic(err)
	}
	return data
}
