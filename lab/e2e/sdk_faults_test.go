package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/lab/wallet"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	sdkScenes     = "sdk/test/faults.ts"
	readingScenes = "sdk/test/reading.ts"
	nonceScenes   = "sdk/test/nonces.ts"
	webScenes     = "web/test/faults.ts"
	formScenes    = "web/test/form.ts"
	pageScenes    = "web/test/pages.ts"
)

// playScene runs one of the scenes in a TypeScript file.
func (w *world) playScene(t *testing.T, file, scene string, env ...string) {
	t.Helper()
	process := networktest.TypeScript(t, file, scene)
	process.Env, process.Stdout = append(append(process.Env, env...), "NETWORK="+w.net.ManifestFile()), t.Output()
	must.NoError(t, process.Run())
}

// playScenes runs scenes as subtests, one after another, since a reorg in one would disturb the others.
func (w *world) playScenes(file string, scenes []string, env ...string) {
	for _, scene := range scenes {
		w.t.Run(scene, func(t *testing.T) { w.playScene(t, file, scene, env...) })
	}
}

// withPatientAPI has a replica that still answers while a test halts a ledger, or a busy machine stalls one.
func withPatientAPI() network.Shape {
	shape := withAPI()
	shape.APIHeadAge = time.Hour
	return shape
}

func withConfirmations(ashgrove, brindle uint64) *scenario.Scenario {
	s := networktest.Quick()
	s.Ashgrove.Confirmations, s.Brindle.Confirmations = slices.Repeat([]uint64{ashgrove}, 3), slices.Repeat([]uint64{brindle}, 3)
	return s
}

func findChromium(t *testing.T) string {
	chromium, err := exec.LookPath(cmp.Or(os.Getenv("CHROMIUM"), "chromium"))
	if err != nil {
		t.Fatalf("%v: install Chromium (apt-get install chromium), or set CHROMIUM to its path or Chrome's", err)
	}
	return chromium
}

// indexedAt waits until the first replica shows a transaction in a block, and returns that block.
func (w *world) indexedAt(tx common.Hash) uint64 {
	var page struct {
		Transfers []struct {
			Stage  transfer.Stage
			Source struct{ Block uint64 }
		}
	}
	networktest.Eventually(w.t, func() error {
		url := w.net.WithRole(network.API)[0].URL() + "/v1/transactions/" + tx.Hex()
		response, err := http.DefaultClient.Do(must.Get(http.NewRequestWithContext(w.ctx, http.MethodGet, url, nil)))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if err := json.NewDecoder(response.Body).Decode(&page); err != nil || len(page.Transfers) == 0 || page.Transfers[0].Source.Block == 0 {
			return fmt.Errorf("the replica has %+v: %w", page, err)
		}
		return nil
	})
	return page.Transfers[0].Source.Block
}

func TestTheSDKOutlivesAReorg(t *testing.T) {
	w := start(t, network.Options{Scenario: withConfirmations(15, 2), Shape: withPatientAPI()})
	w.playScenes(sdkScenes, []string{"dropped batch", "dropped payment", "freed nonce"})
}

func TestTheSDKRefusesAnOrderOnlyIfItCannotBePaid(t *testing.T) {
	w := start(t, network.Options{Scenario: withConfirmations(15, 2), Shape: withPatientAPI()})
	w.playScenes(sdkScenes, []string{"lost race"})
}

func TestTheSDKAnswersForTheOrder(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes(sdkScenes, []string{
		"one reference", "reused label", "later date", "other sponsor", "shared transaction",
		"old head", "dropped proposal", "switched chain", "own address",
	}, "CONTRACT_WALLET="+w.deployContractWallet().Hex())
}

func TestTheSDKPaysNoReferenceAgainInAnotherSpelling(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScene(t, sdkScenes, "unclean references")
}

func TestTheSDKAnswersAsOfABlock(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes(readingScenes, []string{"halted ledger", "lagging node", "another chain's block", "late tag", "old payment"})
}

func TestTheSDKCopesWithALostRequestAndALaggingSponsor(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes(readingScenes, []string{"lost request", "lagging sponsor", "lasting trouble"})
}

func TestTheSDKSendsAllThatItMayAndNoMore(t *testing.T) {
	s := networktest.Quick()
	s.Caps.DailyMint = 312_500
	w := start(t, network.Options{Scenario: s, Shape: withPatientAPI()})
	w.playScenes(readingScenes, []string{"payment at a stale node", "abort before the signature", "one order over the cap", "many orders over the cap", "slow sibling over the cap"})
}

func TestTheSDKSeesItsOwnPayment(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes(readingScenes, []string{"own payment at a lagging node", "own payment at the API", "replicas that cannot tell", "payment that grows old"})
}

func TestOneOfThreeNodesChangesNoAnswerOfTheSDKs(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes("sdk/test/quorum.ts", []string{
		"one faulty node", "node that never answers", "liar beside a late node", "failure beside a late node",
		"silence beside a late node", "refusal beside silence", "failure that most nodes share", "no majority",
	})
}

func TestTheSDKRaisesOnlyTheFeesThatItShould(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes(nonceScenes, []string{
		"refused for another reason", "one in flight", "tip below the minimum", "low tip in other words", "waiting its turn",
	})
}

func TestTheSDKSpendsNoMoreOnGasThanItMust(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes(nonceScenes, []string{"outgrown in line", "node that catches up", "refused in a crowd", "nonce taken meanwhile"})
}

func TestAPaymentThatTheNodeRefusesHoldsUpNoOtherOfTheSDKs(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScene(t, nonceScenes, "refused for good")
}

func TestTheSDKGetsPastWhateverBlocksItsKey(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes(nonceScenes, []string{
		"earlier run", "cancelled payment", "stranger", "large batch under a fee cap", "own lost reply", "lost transactions",
		"banned transaction", "lost reply to a batch",
	})
}

func TestTheSDKLeavesOtherTransactionsAlone(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes(nonceScenes, []string{"healthy stranger", "wallet's cancellation"})
}

func TestTheSDKQueuesConcurrentCalls(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes(nonceScenes, []string{"thousands at once", "batches and approvals at once", "aborted in the queue"})
}

func TestTheSDKCopesWithNodesAndWallets(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes(sdkScenes, []string{
		"old refusal", "other old refusals", "never indexed", "sped up", "idle ledger",
		"emptied transaction", "finality tag", "payment of another branch", "cancellation that the logs lack",
	})
}

func TestTheSDKJudgesARecipientAtTheNewBlock(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes(sdkScenes, []string{"recipient unblocked since", "contract that one node lacks"},
		"CONTRACT_WALLET="+w.deployContractWallet().Hex())
}

func TestTheSDKStopsAContractThatItsNodeLacksFromPayingItsOwnAddress(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes(sdkScenes, []string{
		"contract deployed after the head", "contract deployed after all that the node has", "wallet that the node has no code for",
		"key that pays itself on an idle ledger",
	}, "CONTRACT_WALLET="+w.deployContractWallet().Hex())
}

// Bugs sdk-62 to sdk-66.
func TestTheSDKLetsAnHonestWalletPayItsOwnAddress(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes(sdkScenes, []string{
		"wallet that signs slowly", "wallet that signs no messages", "key that has yet to delegate", "key that has just delegated",
		"key whose delegation no node shows",
	}, "CONTRACT_WALLET="+w.deployContractWallet().Hex())
}

func TestTheSDKRepeatsAReadThatIsTornByMining(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes(sdkScenes, []string{"torn reads", "state of the next block"})
}

// A burn is dropped by a reorg, and an equal one takes its number, while the API's node stays on the old branch.
func TestTheSDKNeverCallsADroppedPaymentPaid(t *testing.T) {
	shape := network.Shape{Validators: 1, Signers: 4, Coordinators: 1, APIs: 1, OwnNodes: true}
	w := start(t, network.Options{Scenario: withConfirmations(2, 10), Shape: shape, Linked: true})
	stale, _ := w.net.Member("signer-4/brindle")
	for _, edge := range w.net.Edges("api-1") {
		if edge.Server == "brindle/validator-1" {
			edge.Redirect(stale.Address(network.PublicPort))
		}
	}
	w.pay(w.alice, client.Deposit(w.alice.Address(), 500*dollar, "funds"), transfer.Minted)

	dropped := w.send(w.alice, client.Burn(w.bob.Address(), 100*dollar, "part 1"))
	block := w.indexedAt(dropped)
	defer w.net.Cut(stale.Name)()
	networktest.ReorgFrom(t, w.net, protocol.Brindle, block)
	_, err := w.Pay(w.ctx, w.alice, client.Burn(w.bob.Address(), 100*dollar, "part 2"), client.WaitOptions{Final: true})
	w.must(err)
	w.holds(w.bob, opening+100*dollar, 0)
	w.playScene(t, sdkScenes, "stale node", "TX="+dropped.Hex())
}

func TestTheSDKPassesOverAReplicaThatIsBehind(t *testing.T) {
	shape := network.Light
	shape.APIs = 2
	w := start(t, network.Options{Scenario: withConfirmations(8, 2), Shape: shape, Linked: true})
	tx := w.send(w.alice, client.Deposit(w.alice.Address(), dollar, "r"))
	w.indexedAt(tx)
	defer w.net.Cut("api-1")() // from its nodes; its callers still reach it
	w.playScene(t, sdkScenes, "replica behind", "TX="+tx.Hex())
}

func TestTheWebAppPaysOnce(t *testing.T) {
	playInBrowser(t, webScenes, "two tabs", "other account", "closed tab")
}

func TestTheWebAppPaysOnlyWhomItShould(t *testing.T) {
	playInBrowser(t, webScenes, "lying API", "hosted apart", "first redemption to itself", "contract wallet")
}

func TestTheWebAppFindsTheRightTransfer(t *testing.T) {
	playInBrowser(t, webScenes, "shared transaction", "void cursor", "other bridge", "old balance", "old pause")
}

func TestTheWebAppSignsOnlyWhatIsMeant(t *testing.T) {
	playInBrowser(t, formScenes, "no quote", "ambiguous amount", "amount out of range", "unanswered question", "second link",
		"equal link in another tab", "true causes")
}

func TestEveryInterfaceRefusesTheBridgesOwnContracts(t *testing.T) {
	w, env := serveTheApp(t)
	// A Sponsor that no deployment lists stands for another bridge's contracts.
	sponsor := common.FromHex(bindings.SponsorMetaData.Bin)
	others := fmt.Sprintf("OTHER_DEAD_ENDS=%s,%s,%s", w.deployCode(protocol.Ashgrove, 2, sponsor), w.deployCode(protocol.Brindle, 3, sponsor), common.HexToAddress("0xdEaD"))
	w.playScenes(formScenes, []string{"contract of the bridge"}, append(env, others)...)
	w.playScenes(readingScenes, []string{"dead ends"}, others)
}

func TestTheWebAppSettlesItsOpenPayments(t *testing.T) {
	playInBrowser(t, formScenes, "reload after sending", "unseen through a reorg", "wallet that fails", "lost payments")
}

func TestTheWebAppSaysWhatItsBlocksShow(t *testing.T) {
	playInBrowser(t, pageScenes, "exact reference", "none so far", "own payment", "held")
}

func playInBrowser(t *testing.T, file string, scenes ...string) {
	w, env := serveTheApp(t)
	w.playScenes(file, scenes, env...)
}

// serveTheApp serves it twice: with the first wallet's key, and with the third's.
func serveTheApp(t *testing.T) (_ *world, env []string) {
	chromium := findChromium(t)
	s := networktest.Quick()
	s.Ashgrove.Confirmations = []uint64{2, 20, 20}
	w := start(t, network.Options{Scenario: s, Shape: withPatientAPI()})
	app, err := wallet.Serve(t.Context(), w.net.Plan, network.WalletKey(1), 0)
	w.must(err)
	other, err := wallet.Serve(t.Context(), w.net.Plan, network.WalletKey(3), 0)
	w.must(err)
	refused := common.Address{0xba, 0xd0}
	w.adminCalls(protocol.Brindle, bridge.Mint.PackSetRefused(refused, true))
	return w, []string{
		"REFUSED=" + refused.Hex(), "APP=" + app, "OTHER_ACCOUNT=" + other, "CHROMIUM=" + chromium, "CONTRACT_WALLET=" + w.deployContractWallet().Hex(),
	}
}

// deployContractWallet creates the first wallet's smart account, on Brindle alone.
func (w *world) deployContractWallet() common.Address {
	return w.deployCode(protocol.Brindle, 3, program.New().ReturnViaCodeCopy(accountCode(w.alice.Address())).Bytes())
}

// deployCode deploys a contract from one of the wallets.
func (w *world) deployCode(side protocol.Side, from int, creation []byte) common.Address {
	node, key := w.node(side), w.privateKey(network.WalletKey(from))
	address, tx, err := bind.DeployContract(bind.NewKeyedTransactor(key, new(big.Int).SetUint64(deployed.End(side).ChainID)), creation, node, nil)
	w.must(err)
	_, err = bind.WaitDeployed(w.ctx, node, tx.Hash())
	w.must(err)
	return address
}
