package ledger_test

import (
	"cmp"
	"fmt"
	"math/big"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/ledger"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/ledger/ledgertest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// The benchmarks run one validator and one follower on the real contracts and 2 million funded users.
// An iteration is a block, up to 150 of them: go test -C lab ./ledger -run - -bench Peak -benchtime 30x
const peakUsers = `
duration = "30m"
[users]
count = 2_000_000
hot = 20
hot_share = 0.3
fund_all = true
[[traffic]]
deposits = 300
burns = 300
amounts = [{ share = 1.0, min = 10, max = 1_000 }]
`

// BenchmarkPeakAshgrove makes blocks of 3,600 deposits, as peak does, but three times as often.
func BenchmarkPeakAshgrove(b *testing.B) {
	vault := bindings.NewVault()
	p := startPeak(b, protocol.Ashgrove, 4*time.Second)
	p.measure(b, func(int) []*types.Transaction {
		return p.transfers(3600, func(to common.Address, amount *big.Int) []byte {
			return vault.PackDeposit(bindings.IVaultDeposit{Recipient: to, Amount: amount})
		})
	})
}

// BenchmarkPeakBrindle makes blocks of 300 burns, and reports on those that also hold 2,400 mints: one in four.
func BenchmarkPeakBrindle(b *testing.B) {
	minter, ashgrove := bindings.NewMinter(), new(big.Int).SetUint64(genesis.Deployment.Ashgrove.ChainID)
	p := startPeak(b, protocol.Brindle, time.Second)
	p.measure(b, func(block int) []*types.Transaction {
		txs := p.transfers(300, func(to common.Address, amount *big.Int) []byte {
			return minter.PackBurn(bindings.IMinterBurn{ChainId: ashgrove, Recipient: to, Amount: amount})
		})
		if block%4 == 0 {
			txs = append(txs, p.mints(2400))
		}
		return txs
	})
}

type peak struct {
	*cluster
	end        protocol.End
	upcoming   []scenario.Transfer
	deposits   []scenario.Transfer
	signers    []*wallet
	checkpoint protocol.Checkpoint
}

func startPeak(b *testing.B, chain protocol.Side, blockTime time.Duration) *peak {
	schedule := must.Get(scenario.Parse("peak", []byte(peakUsers))).Schedule()
	p := &peak{end: genesis.Deployment.End(chain), upcoming: schedule.Transfers[chain], deposits: schedule.Transfers[protocol.Ashgrove]}
	p.checkpoint = genesis.Deployment.Route(protocol.Deposits).Origin()
	for i := range 5 {
		p.signers = append(p.signers, newWallet(i))
	}
	slices.SortFunc(p.signers, func(a, b *wallet) int { return a.address.Cmp(b.address) })
	parties := genesis.Parties{Admin: common.Address{1}, Guardian: common.Address{9}, Issuer: common.Address{2}, Monitor: common.Address{3}}
	for _, w := range p.signers {
		parties.Signers, parties.Senders = append(parties.Signers, w.address), append(parties.Senders, w.address)
	}
	dir, start := filepath.Join(b.TempDir(), "state"), time.Now()
	must.NoError(b, genesis.Spec{Schedule: schedule, Parties: parties}.Write(b.Context(), chain, dir, genesis.UserCache()))
	b.Log("genesis took", time.Since(start))
	p.cluster = startCluster(b, ledgertest.Options{Followers: 1, ChainID: p.end.ChainID, Adjust: func(c *ledger.Config) {
		c.GenesisDir, c.Chain.BlockTime.Duration = dir, blockTime
	}})
	return p
}

func (p *peak) call(from *wallet, gas uint64, data []byte) *types.Transaction {
	from.nonce++
	return types.MustSignNewTx(from.key, types.LatestSignerForChainID(new(big.Int).SetUint64(p.end.ChainID)), &types.DynamicFeeTx{
		Nonce: from.nonce - 1, To: &p.end.Bridge, Gas: gas, Data: data, GasTipCap: big.NewInt(params.GWei), GasFeeCap: big.NewInt(100 * params.GWei),
	})
}

func (p *peak) transfers(n int, pack func(common.Address, *big.Int) []byte) (txs []*types.Transaction) {
	for _, t := range p.upcoming[:n] {
		txs = append(txs, p.call(&wallet{key: t.Sender.Key(), nonce: t.Nonce}, 300_000, pack(t.To, new(big.Int).SetUint64(t.Amount))))
	}
	p.upcoming = p.upcoming[n:]
	return txs
}

func (p *peak) mints(n int) *types.Transaction {
	d := evmtest.Delivery{Checkpoint: p.checkpoint}
	for _, t := range p.deposits[:n] {
		e := protocol.Entry{Kind: protocol.Deposit, Sender: t.From, Recipient: t.To, Amount: protocol.Amount(t.Amount), Detail: uint64(time.Now().Unix() + 3600)}
		d.AddTo(0, e)
	}
	p.deposits, p.checkpoint = p.deposits[n:], d.Checkpoint
	d.Sign(genesis.Deployment.Route(protocol.Deposits), 0, keys.InMemory(p.signers[0].key), keys.InMemory(p.signers[1].key), keys.InMemory(p.signers[2].key))
	return p.call(p.signers[0], 120_000_000, d.Calldata())
}

// measure sends each block's load while the ledger is halted, so that every block holds exactly that.
func (p *peak) measure(b *testing.B, load func(block int) []*types.Transaction) {
	ctx, follower := b.Context(), p.members[1]
	client, heads := dial(b, follower.HTTP), make(chan *types.Header, 1000)
	defer must.Get(dial(b, follower.WS).SubscribeNewHead(ctx, heads)).Unsubscribe()
	feed, seen := record(b, p.control), map[common.Hash]time.Time{}
	var last uint64
	for block := 0; b.Loop(); block++ {
		halted := must.Get(p.control.Halt(ctx, true))
		var sending sync.WaitGroup
		for txs := range slices.Chunk(load(block), 500) {
			sending.Go(func() { sendBatch(b, client.Client(), txs) })
		}
		sending.Wait()
		time.Sleep(time.Until(time.Unix(max(int64(halted.Head.Time+1), time.Now().Unix()+1), 0))) // a slot starts on the second
		last = must.Get(p.control.Halt(ctx, false)).Seq + 1
		for head := range heads {
			if head.Number.Uint64() > halted.Head.Number {
				seen[head.Hash()] = time.Now()
				break
			}
		}
	}
	report(b, feed.through(b, last), seen)
	for _, m := range p.members {
		usage := m.process.Usage()
		b.ReportMetric(float64(usage.PeakRSSBytes>>20), m.Config.ID+"-MiB")
		b.ReportMetric(usage.CPU.Seconds()/float64(b.N), m.Config.ID+"-cpu-s/block")
	}
	restart := follower.process.Kill()
	start := time.Now()
	must.NoError(b, restart())
	follower.AwaitReady()
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
	b.ReportMetric(float64(follower.process.DiskBytes()>>20), "disk-MiB")
}

func sendBatch(t testing.TB, client *rpc.Client, txs []*types.Transaction) {
	batch := make([]rpc.BatchElem, len(txs))
	for i, tx := range txs {
		batch[i] = rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{hexutil.Bytes(must.Get(tx.MarshalBinary()))}, Result: new(common.Hash)}
	}
	err := client.BatchCall(batch)
	for _, call := range batch {
		err = cmp.Or(err, call.Error)
	}
	if err != nil {
		t.Error(err)
	}
}

// report times the fullest blocks: from the slot's start to publication, and from there to the follower's head.
func report(b *testing.B, publications []control.Publication, seen map[common.Hash]time.Time) {
	var fullest uint64
	publications = slices.DeleteFunc(slices.Clone(publications), func(p control.Publication) bool { return len(p.Blocks) == 0 })
	for _, p := range publications {
		fullest = max(fullest, p.Blocks[0].GasUsed())
	}
	times := map[string][]float64{}
	for _, p := range publications {
		block := p.Blocks[0]
		if slices.ContainsFunc(block.Receipts, func(r *types.Receipt) bool { return r.Status == types.ReceiptStatusFailed }) {
			b.Fatalf("a transaction of block %d reverted", block.Number())
		}
		if at, found := seen[block.Hash()]; found && block.GasUsed() > fullest/10*8 {
			times["build"] = append(times["build"], p.At.Sub(time.Unix(int64(block.Time()), 0)).Seconds())
			times["import"] = append(times["import"], at.Sub(p.At).Seconds())
		}
	}
	for name, seconds := range times {
		slices.Sort(seconds)
		b.ReportMetric(seconds[len(seconds)/2], fmt.Sprint(name, "-p50-s"))
		b.ReportMetric(slices.Max(seconds), fmt.Sprint(name, "-max-s"))
	}
	b.ReportMetric(float64(fullest)/1e6, "Mgas")
}
