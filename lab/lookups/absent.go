package lookups

import (
	"context"
	"fmt"
	"math/big"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/services/api"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/meter"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// pendingCount is how many transactions wait in the mempool. A node keeps 64 of one account behind a gap.
const pendingCount = 50

// AbsentResult is what a load of look-ups found, none of which is of a transfer in the index.
type AbsentResult struct {
	Result
	// Pending counts the look-ups of pending transactions that said so. The others were told that node_rate is spent.
	Pending int `json:"pending"`
	// NodeRate is the replica's limit. ForLookups and InAll are the requests a second of the node that got the most, the
	// second with those by which the replica follows the ledger.
	NodeRate   int     `json:"node_rate"`
	ForLookups float64 `json:"node_requests_for_lookups"`
	InAll      float64 `json:"node_requests_in_all"`
}

// RunAbsent starts a network with 12 s blocks and one signer frozen. It asks the replica for pending hashes, unknown hashes, new
// customers' lists and quotes, and counts the requests that reach the nodes.
func RunAbsent(ctx context.Context, dir string, start network.StartOptions, options Options) (*AbsentResult, error) {
	blocks := scenario.Default()
	blocks.Name, blocks.Duration.Duration = "absent", time.Second
	if err := network.Erase(dir); err != nil {
		return nil, err
	}
	plan, err := network.Create(dir, network.Options{Scenario: blocks, Shape: network.Shape{Validators: 3, Signers: 5, Coordinators: 1, APIs: 1}, Wallets: 1})
	if err != nil {
		return nil, err
	}
	running, err := plan.Start(ctx, start)
	if err != nil {
		return nil, err
	}
	defer func() { running.Close(); _ = plan.EraseData() }()
	options.Plan = plan
	l, err := newLoad(options)
	if err != nil {
		return nil, err
	}
	l.url = plan.WithRole(network.API)[0].URL()
	nodes, err := meter.Open(plan)
	if err != nil {
		return nil, err
	}
	defer nodes.Close()
	if err := nodes.Reroute(ctx, running, plan.WithRole(network.API)[0]); err != nil {
		return nil, err
	}
	pending, err := sendPending(ctx, plan)
	if err != nil {
		return nil, err
	}
	thaw := running.Process(plan.WithRole(network.Signer)[0].Name).Freeze()
	defer func() { _ = thaw() }()

	nodes.Reset()
	began := time.Now()
	l.run(ctx, func(random *rand.Rand) lookup { return absentLookup(random, pending) })
	seconds := time.Since(began).Seconds()
	result := &AbsentResult{
		Result: l.result, Pending: l.found[pendingStage], NodeRate: api.DefaultConfig().Limits.NodeRate,
		ForLookups: float64(nodes.Busiest("eth_getTransactionByHash", "eth_getTransactionReceipt", "eth_getBlockByNumber")) / seconds,
		InAll:      float64(nodes.Busiest()) / seconds,
	}
	if burst := 2 * float64(result.NodeRate); result.ForLookups > float64(result.NodeRate)+burst/seconds {
		result.Misses = append(result.Misses, "a node got more requests than node_rate allows")
	}
	if result.Pending == 0 {
		result.Misses = append(result.Misses, "no transaction was called pending")
	}
	return result, ctx.Err()
}

const pendingStage = `"stage":"pending"`

// absentLookup asks for a quote one time in ten, and equally for the rest. A few pending hashes are far busier than the others.
func absentLookup(random *rand.Rand, pending []common.Hash) lookup {
	unknown := common.BigToHash(new(big.Int).SetUint64(random.Uint64()))
	switch random.IntN(10) {
	case 0:
		return lookup{path: "/v1/quote?direction=deposits&amount=10", want: `"fits":true`}
	case 1, 2, 3:
		return lookup{path: "/v1/transactions/" + pending[rand.NewZipf(random, 1.2, 1, pendingCount-1).Uint64()].Hex(), want: pendingStage, mayBeAbsent: true}
	case 4, 5, 6:
		return lookup{path: "/v1/transactions/" + unknown.Hex(), want: "a 404", mayBeAbsent: true}
	}
	return lookup{path: fmt.Sprint("/v1/transfers?address=", common.BytesToAddress(unknown[:])), want: `"transfers":[]`}
}

// sendPending sends transactions that stay pending, because they skip a nonce.
func sendPending(ctx context.Context, plan *network.Plan) (hashes []common.Hash, err error) {
	key, err := plan.Key(network.WalletKey(1))
	if err != nil {
		return nil, err
	}
	node, err := ethclient.DialContext(ctx, plan.Validators(protocol.Ashgrove)[0].URL())
	if err != nil {
		return nil, err
	}
	defer node.Close()
	vault := genesis.Deployment.Ashgrove
	chainID := new(big.Int).SetUint64(vault.ChainID)
	for nonce := range uint64(pendingCount) {
		tx, err := types.SignNewTx(key, types.LatestSignerForChainID(chainID), &types.DynamicFeeTx{
			ChainID: chainID, Nonce: 5 + nonce, To: &vault.Bridge, Gas: 100_000,
			GasTipCap: big.NewInt(params.GWei), GasFeeCap: big.NewInt(10 * params.GWei),
		})
		if err == nil {
			err = node.SendTransaction(ctx, tx)
		}
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, tx.Hash())
	}
	return hashes, nil
}
