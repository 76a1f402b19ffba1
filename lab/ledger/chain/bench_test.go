package chain_test

import (
	"crypto/ecdsa"
	"encoding/binary"
	"io/fs"
	"math/big"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/ledger"
	"trestle.example/trestle/lab/ledger/chain"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// The benchmarks build blocks on the real contracts and 2 million funded users, and then import them into a second chain.
// An iteration is a block, up to 150 of them: go test -C lab ./ledger/chain -run - -bench . -benchtime 60x
const users = `
duration = "5m"
[caps]
daily_mint = 40_000_000_000
burst = 240_000_000
burst_refill = "12s"
[users]
count = 2_000_000
hot = 20
hot_share = 0.05
fund_all = true
[[traffic]]
deposits = 3_100
burns = 800
amounts = [{ share = 1.0, min = 10, max = 1_000 }]
`

const never = 1 << 31 // as a deadline

// BenchmarkDeposits makes Ashgrove's blocks at peak, in single transfers.
func BenchmarkDeposits(b *testing.B) {
	l, vault := newLoad(b, protocol.Ashgrove), bindings.NewVault()
	l.measure(b, 3600, func() (txs []*types.Transaction) {
		for _, t := range l.take(protocol.Ashgrove, 3600) {
			deposit := bindings.IVaultDeposit{Recipient: t.To, Amount: new(big.Int).SetUint64(t.Amount)}
			txs = append(txs, l.call(t.Sender.Key(), scenario.TransferGas, vault.PackDeposit(deposit)))
		}
		return txs
	})
}

// BenchmarkMints makes Brindle's blocks at twenty times peak, where apps' batches of burns cost little.
func BenchmarkMints(b *testing.B) {
	l := newLoad(b, protocol.Brindle)
	l.measure(b, 6000, func() []*types.Transaction { return []*types.Transaction{l.mints(6000)} })
}

// BenchmarkSignedBurns makes Brindle's blocks at five times peak, with as many mints as burns.
func BenchmarkSignedBurns(b *testing.B) {
	l := newLoad(b, protocol.Brindle)
	l.measure(b, 3000, func() []*types.Transaction {
		return []*types.Transaction{l.mints(1500), l.signedBurns(500), l.signedBurns(500), l.signedBurns(500)}
	})
}

type load struct {
	config     chain.Config
	end        protocol.End
	upcoming   [2][]scenario.Transfer
	sender     *ecdsa.PrivateKey
	signers    []keys.Key
	sent       map[common.Address]uint64 // transactions, or signed burns
	checkpoint protocol.Checkpoint
}

func newLoad(b *testing.B, side protocol.Side) *load {
	schedule := must.Get(scenario.Parse("users", []byte(users))).Schedule()
	l := &load{
		end: genesis.Deployment.End(side), upcoming: schedule.Transfers, sender: must.Get(crypto.GenerateKey()),
		sent: map[common.Address]uint64{}, checkpoint: genesis.Deployment.Leg(protocol.Deposits).Origin(),
	}
	parties := genesis.Parties{Admin: common.Address{1}, Guardian: common.Address{9}, Issuer: common.Address{2}, Monitor: common.Address{3}}
	parties.Coordinators = []common.Address{crypto.PubkeyToAddress(l.sender.PublicKey)}
	for range 5 {
		key := keys.InMemory(must.Get(crypto.GenerateKey()))
		l.signers, parties.Signers = append(l.signers, key), append(parties.Signers, key.Address())
	}
	l.config = chain.Config{
		GenesisDir: filepath.Join(b.TempDir(), "state"), ChainID: l.end.ChainID, GasLimit: ledger.DefaultGasLimit, CacheMiB: ledger.DefaultCacheMiB,
	}
	must.NoError(b, genesis.Spec{Schedule: schedule, Parties: []genesis.Parties{parties}}.Write(b.Context(), side, l.config.GenesisDir, genesis.UserCache()))
	return l
}

func (l *load) take(side protocol.Side, n int) (taken []scenario.Transfer) {
	taken, l.upcoming[side] = l.upcoming[side][:n], l.upcoming[side][n:]
	return taken
}

func (l *load) next(account common.Address) uint64 {
	l.sent[account]++
	return l.sent[account] - 1
}

func (l *load) call(key *ecdsa.PrivateKey, gas uint64, data []byte) *types.Transaction {
	return types.MustSignNewTx(key, types.LatestSignerForChainID(new(big.Int).SetUint64(l.end.ChainID)), &types.DynamicFeeTx{
		Nonce: l.next(crypto.PubkeyToAddress(key.PublicKey)), To: &l.end.Bridge, Gas: gas, Data: data,
		GasTipCap: big.NewInt(params.GWei), GasFeeCap: big.NewInt(100 * params.GWei),
	})
}

func (l *load) mints(n int) *types.Transaction {
	d := evmtest.Delivery{Checkpoint: l.checkpoint}
	for _, t := range l.take(protocol.Ashgrove, n) {
		d.AddTo(0, protocol.Entry{Kind: protocol.Deposit, Sender: t.From, Recipient: t.To, Amount: protocol.Amount(t.Amount), Detail: never})
	}
	l.checkpoint = d.Checkpoint
	d.Sign(genesis.Deployment.Leg(protocol.Deposits), 0, l.signers[:3]...)
	return l.call(l.sender, 1_000_000+15_000*uint64(n), d.Calldata())
}

func (l *load) signedBurns(n int) *types.Transaction {
	var orders []byte
	for _, t := range l.take(protocol.Brindle, n) {
		order, number := client.Burn(t.To, protocol.Amount(t.Amount), ""), l.next(t.From)+1
		order.Numbered = transfer.Numbered{Series: transfer.WindowSeries, Number: number}
		digest := client.Authorization{Order: order, From: t.From, ValidBefore: never, Bridge: l.end.Bridge}.Digest(genesis.Deployment)
		signature := must.Get(crypto.Sign(digest[:], t.Sender.Key()))
		signature[32] |= signature[64] << 7 // EIP-2098
		orders = append(protocol.AppendUint40(protocol.AppendPayment(orders, t.To, order.Amount), never), t.From[:]...)
		orders = append(binary.BigEndian.AppendUint32(orders, uint32(number)), signature[:64]...)
	}
	return l.call(l.sender, params.MaxTxGas, bridge.Minter.PackBurnSigned([protocol.Lanes][]byte{orders}))
}

func (l *load) measure(b *testing.B, transfers int, fill func() []*types.Transaction) {
	defer debug.SetGCPercent(debug.SetGCPercent(300)) // as a node has it
	var contents [][]*types.Transaction
	for b.Loop() {
		contents = append(contents, fill())
	}
	l.upcoming, l.sent = [2][]scenario.Transfer{}, nil
	blocks := l.build(b, contents, transfers)

	l.config.DataDir = b.TempDir()
	follower := must.Get(chain.Open(l.config))
	heap, disk, cpu := liveMiB(), diskMiB(b, l.config.DataDir), cpuTime(b)
	timeEach(b, "import", blocks, func(encoded []byte) {
		block := new(types.Block)
		must.NoError(b, rlp.DecodeBytes(encoded, block))
		must.NoError(b, follower.Import(follower.Head(), []*types.Block{block}))
		must.NoError(b, follower.SetHead(block))
	})
	b.ReportMetric(float64((cpuTime(b)-cpu).Microseconds())/float64(transfers*b.N), "import-cpu-µs/transfer")
	b.ReportMetric(liveMiB()-heap, "heap-MiB")
	runtime.KeepAlive(blocks)
	must.NoError(b, follower.Close())
	start := time.Now()
	follower = must.Get(chain.Open(l.config))
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
	must.NoError(b, follower.Close())
	b.ReportMetric(diskMiB(b, l.config.DataDir)-disk, "disk-MiB")
	b.ReportMetric(0, "ns/op")
}

func (l *load) build(b *testing.B, contents [][]*types.Transaction, transfers int) (blocks [][]byte) {
	l.config.DataDir = b.TempDir()
	leader := must.Get(chain.Open(l.config))
	defer func() { must.NoError(b, leader.Close()) }()
	for _, tx := range slices.Concat(contents...) {
		must.Get(types.Sender(leader.Signer(), tx)) // as the pool does
	}
	var hashes []common.Hash
	timeEach(b, "build", contents, func(txs []*types.Transaction) {
		draft := must.Get(leader.Draft(leader.Head(), 1_800_000_000+uint64(len(blocks)), 0))
		draft.Fill(txs, time.Time{})
		block := must.Get(draft.Seal())
		must.NoError(b, draft.Store())
		must.NoError(b, leader.SetHead(block))
		blocks, hashes = append(blocks, must.Get(rlp.EncodeToBytes(block))), append(hashes, block.Hash())
	})
	for number, hash := range hashes {
		var receipts []*types.ReceiptForStorage
		must.NoError(b, rlp.DecodeBytes(leader.Receipts(hash), &receipts))
		logs := 0
		for _, receipt := range receipts {
			logs += len(receipt.Logs)
		}
		if logs < transfers {
			b.Fatalf("block %d has %d logs for %d transfers, and its first transaction used %d gas", number+1, logs, transfers, receipts[0].CumulativeGasUsed)
		}
	}
	return blocks
}

func timeEach[T any](b *testing.B, name string, items []T, do func(T)) {
	var times []time.Duration
	for _, item := range items {
		start := time.Now()
		do(item)
		times = append(times, time.Since(start))
	}
	slices.Sort(times)
	b.ReportMetric(float64(times[len(times)/2].Milliseconds()), name+"-p50-ms")
	b.ReportMetric(float64(slices.Max(times).Milliseconds()), name+"-max-ms")
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func liveMiB() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc >> 20)
}

func diskMiB(b *testing.B, dir string) (size float64) {
	must.NoError(b, filepath.Walk(dir, func(_ string, file fs.FileInfo, err error) error {
		if err == nil {
			size += float64(file.Size()) / (1 << 20)
		}
		return err
	}))
	return size
}
