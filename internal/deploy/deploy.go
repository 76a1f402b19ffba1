package deploy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/internal/txmgr"
	"trestle.example/trestle/protocol"
)

const (
	pollEvery = 500 * time.Millisecond
	// outbidAfter is how many blocks may pass a creation over before it is offered again for more.
	outbidAfter    = 3
	dollarDecimals = 6
)

// Options say what Run does with a plan.
type Options struct {
	File string // where the public deployment file goes
	Send bool   // without it, Run checks everything and sends nothing
	Out  io.Writer
}

// Run deploys whatever of the plan is missing. It writes the file only once both contracts are as deep as their
// deepest lanes, so the file never names a contract that a reorg can remove.
func Run(ctx context.Context, plan Plan, key keys.Key, options Options) error {
	deployment := plan.addresses(key.Address())
	if slices.Contains(plan.roles(), Address{key.Address()}) {
		return errors.New("the deployer's key has a role in the plan: make one for deploying alone, with `trestle keys new`")
	}
	if err := checkFileIsOurs(options.File, deployment); err != nil {
		return err
	}
	// SECURITY: nothing is sent until both ledgers would take their part, since one end alone is of no use.
	var sites []*site
	var refusals []error
	for _, outbound := range protocol.Directions {
		s := newSite(plan, deployment.Route(outbound), key, options.Out)
		defer s.nodes.Close()
		sites, refusals = append(sites, s), append(refusals, s.wrap(s.survey(ctx, plan.Rehearsal)))
	}
	if err := errors.Join(refusals...); err != nil {
		return err
	}
	if plan.Rehearsal {
		fmt.Fprintln(options.Out, "This is a rehearsal: its admin and timelock are not fit for real money.")
	}
	if !options.Send {
		fmt.Fprintln(options.Out, "Nothing was sent. Add --send to do it.")
		return nil
	}

	for i, end := range []*protocol.End{&deployment.Ashgrove, &deployment.Brindle} {
		var err error
		if end.DeployedAt, err = sites[i].settle(ctx); err != nil {
			return sites[i].wrap(err)
		}
	}
	text, err := toml.Marshal(deployment)
	if err != nil {
		return err
	}
	if err := service.WriteNew(options.File, text, 0o644); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	fmt.Fprintf(options.Out, "%s says where the bridge is. It holds no secret: give it to every operator and user.\n", options.File)
	return nil
}

func checkFileIsOurs(path string, planned protocol.Deployment) error {
	written, err := service.LoadDeployment(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	written.Ashgrove.DeployedAt, written.Brindle.DeployedAt = 0, 0
	if err != nil || written != planned {
		return fmt.Errorf("%s exists, and is not of this bridge: name another file with --out", path)
	}
	return nil
}

// site is the work on one ledger.
type site struct {
	Contract
	settings Ledger
	code     []byte
	key      keys.Key
	sender   *txmgr.Sender
	out      io.Writer

	gas       uint64
	offeredAt *uint64 // the block at which the creation was last sent
}

func newSite(plan Plan, route protocol.Route, key keys.Key, out io.Writer) *site {
	settings := plan.ledger(route.Direction)
	contract := At(chain.Dial(settings.ChainID, settings.URL), route)
	return &site{
		Contract: contract, settings: settings, code: contract.creationCode(plan.settings(route)), key: key, out: out,
		sender: txmgr.New(contract.nodes, settings.ChainID, key, settings.MaxFeeGwei),
	}
}

func (s *site) say(format string, args ...any) {
	fmt.Fprintf(s.out, "%s: %s\n", s.route.Direction.Source(), fmt.Sprintf(format, args...))
}

func (s *site) wrap(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", s.route.Direction.Source(), err)
}

// survey refuses what only the ledger can show to be wrong.
func (s *site) survey(ctx context.Context, rehearsal bool) error {
	head, err := s.nodes.Head(ctx)
	if err != nil {
		return err
	}
	if block, exists, err := s.find(ctx, head); err != nil {
		return err
	} else if exists {
		s.say("the %s is at %s already, since block %d", s.Name(), s.route.Source.Bridge, block)
		return nil
	}
	admin, err := s.nodes.Code(ctx, s.settings.Admin.Address, head.Hash)
	if err != nil {
		return err
	}
	if !IsContract(admin) && !rehearsal {
		return fmt.Errorf("the admin %s is no contract here: it must be a multisig, since it can do anything after the timelock", s.settings.Admin)
	}
	if s.route.Direction == protocol.Deposits {
		token := bindings.NewDollarToken()
		decimals, err := chain.View(ctx, s.nodes, s.route.Source.Token, head.Hash, token.PackDecimals(), token.UnpackDecimals)
		if err != nil || decimals != dollarDecimals {
			return errors.Join(fmt.Errorf("dollar must be a token with %d decimals, or every amount and cap is misread", dollarDecimals), err)
		}
	}
	return s.price(ctx, head)
}

// price rehearses the creation, which also shows that the ledger has the opcodes that the contracts use.
func (s *site) price(ctx context.Context, head chain.Header) error {
	deployer := s.key.Address()
	gas, err := chain.Request[hexutil.Uint64](ctx, s.nodes, "eth_estimateGas", map[string]any{"from": deployer, "input": hexutil.Bytes(s.code)})
	if err != nil {
		return fmt.Errorf("the %s cannot be created: %w", s.Name(), chain.Explain(err))
	}
	s.gas = uint64(gas + gas/8)
	if _, err := s.sender.Observe(ctx, head); err != nil {
		return err
	}
	balance, err := s.nodes.Balance(ctx, deployer, head.Hash)
	if err != nil {
		return err
	}
	cost := s.sender.Cost(s.gas)
	if balance.Cmp(cost) < 0 {
		return fmt.Errorf("the deployer %s has %s wei, and needs %s: send it twice that", deployer, balance, cost)
	}
	s.say("the %s will be at %s, for %d gas and at most %s wei at today's price", s.Name(), s.route.Source.Bridge, gas, cost)
	return nil
}

// errSpent ends a deployment, where any other error may pass.
var errSpent = errors.New("deploy with a new key, and use nothing that this one has created")

// find returns the block that created the contract, if the chain under head has one.
func (s *site) find(ctx context.Context, head chain.Header) (block uint64, exists bool, err error) {
	used, err := s.nodes.Nonce(ctx, s.key.Address(), head.Hash)
	if err != nil || used == 0 {
		return 0, false, err
	}
	code, err := s.nodes.Code(ctx, s.route.Source.Bridge, head.Hash)
	if err != nil {
		return 0, false, err
	}
	if len(code) == 0 {
		return 0, false, fmt.Errorf("the first transaction of %s created no %s: %w", s.key.Address(), s.Name(), errSpent)
	}
	// The constructor names the first admin. Logs, unlike old state, are kept by every node.
	query := ethereum.FilterQuery{
		Addresses: []common.Address{s.route.Source.Bridge},
		Topics:    [][]common.Hash{{chain.Endpoint.GetABI().Events[bindings.VaultAdminSetEventName].ID}},
	}
	for page, err := range chain.PagesBackward(ctx, s.nodes, query, 0, head.Number) {
		if err != nil {
			return 0, false, err
		}
		for _, log := range page.Logs {
			switch code, err := s.creation(ctx, log.BlockNumber); {
			case err != nil:
				return 0, false, err
			case bytes.Equal(code, s.code):
				return log.BlockNumber, true, nil
			case code != nil:
				return 0, false, fmt.Errorf("the %s there was created from another plan, or by another version: go back to those, or %w", s.Name(), errSpent)
			}
		}
	}
	return 0, false, fmt.Errorf("the node shows no creation of a %s at %s", s.Name(), s.route.Source.Bridge)
}

// settle returns the creation's block once it is final, and offers the creation whenever the chain lacks it.
func (s *site) settle(ctx context.Context) (uint64, error) {
	var seen common.Hash
	var said string
	for {
		head, err := s.nodes.Head(ctx)
		if err == nil && head.Hash != seen {
			var block uint64
			var exists bool
			depth := uint64(s.settings.Depths[protocol.Lanes-1])
			switch block, exists, err = s.find(ctx, head); {
			case errors.Is(err, errSpent):
				return 0, err
			case exists && head.Number+1 >= block+depth:
				s.say("the %s, created in block %d, is final", s.Name(), block)
				return block, nil
			case exists:
				seen, s.offeredAt = head.Hash, nil
				s.say("the %s has %d of %d confirmations", s.Name(), head.Number+1-block, depth)
			case err == nil:
				seen, err = head.Hash, s.offer(ctx, head)
			}
		}
		if err != nil && err.Error() != said {
			said = err.Error()
			s.say("still trying: %v", err)
		}
		if !service.Sleep(ctx, pollEvery) {
			return 0, fmt.Errorf("%w: run the same command again to carry on", ctx.Err())
		}
	}
}

func (s *site) offer(ctx context.Context, head chain.Header) error {
	if s.offeredAt != nil && head.Number < *s.offeredAt+outbidAfter {
		return nil
	}
	if s.gas == 0 { // It existed when this run began, and a reorg has undone it.
		if err := s.price(ctx, head); err != nil {
			return err
		}
	}
	if used, err := s.sender.Observe(ctx, head); err != nil || used > 0 {
		return err
	}
	s.sender.Abandon()
	if s.offeredAt != nil {
		s.sender.Outbid()
	}
	sent, err := s.sender.Create(ctx, s.code, s.gas)
	if err == nil {
		s.offeredAt = &head.Number
		s.say("sent transaction %s", sent.Hash)
	}
	return err
}
