package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/tools/admin"
	"trestle.example/trestle/protocol"
)

// console holds the flags and connections that all of admin's subcommands share.
type console struct {
	where    bridgeFlags
	only, as string
	send     bool
	key      keys.Config
	options  admin.Options

	bridge admin.Bridge
	ends   []*admin.Contract
}

func adminCommand() *cobra.Command {
	c := new(console)
	command := &cobra.Command{
		Use:   "admin",
		Short: "Pause, resume, change settings and roles, repair, wind down, connect and retire routes, and move to a successor",
		Long: "Each command shows what it would do, and does nothing more unless given --send, --safe-dir or --calldata.\n" +
			"For a timelocked change, the same command schedules it, and executes it when run again after the timelock.",
	}
	flags := command.PersistentFlags()
	c.where.register(flags)
	flags.StringVar(&c.only, "only", "", "act on one `ledger` of the route, not on both")
	flags.BoolVar(&c.send, "send", false, "sign and send the transactions")
	flags.BoolVar(&c.options.Calldata, "calldata", false, "print the transactions, for a multisig to send")
	flags.StringVar(&c.options.SafeDir, "safe-dir", "", "write the transactions into this new `folder`, for Safe's Transaction Builder")
	flags.StringVar(&c.as, "as", "guardian", "the multisig's `role`, admin or guardian, in a cancellation or a pause (default for a pause: admin)")
	flags.TimeVar(&c.options.Expires, "expires", time.Time{}, []string{time.RFC3339},
		"the `time` at which a multisig's transactions expire; a cosigner gives the one that the first run printed")
	flags.BoolVar(&c.options.Wait, "wait", false, "wait for timelocks and finality, and finish the job; pause does unless given --wait=false")
	flags.BoolVar(&c.options.ReplacePending, "replace-pending", false, "replace a stuck transaction of the key that this command did not send")
	flags.StringVar(&c.key.Keystore, "keystore", "", "the encrypted key `file` that --send signs with")
	flags.StringVar(&c.key.PasswordFile, "password-file", "", "the `file` that holds the keystore's password")
	flags.Uint64Var(&c.options.MaxFeeGwei, "max-fee-gwei", 5_000, "the most to offer for a unit of gas")
	command.MarkFlagsMutuallyExclusive("send", "calldata", "safe-dir")

	command.AddCommand(c.roleCommands()...)
	command.AddCommand(c.recoveryCommands()...)
	command.AddCommand(c.routeCommands()...)
	command.AddCommand(
		c.onEveryRoute(c.status()), c.onEveryRoute(c.pause()), c.handOver(), c.takeover(), c.caps(), c.confirmations(), c.checkpointSize(), c.payoutRules(), c.terms(),
		c.task("collect-fees", "Send the fees to the fee recipient; any key will do", cobra.NoArgs,
			func([]string) (admin.Task, error) { return admin.CollectFees(c.ends), nil }),
		c.refusal("refuse", "Have the Minter refund deposits to these recipients", true),
		c.refusal("allow", "Have the Minter credit refused recipients again", false),
	)
	return command
}

func (c *console) open(command *cobra.Command, _ []string) (err error) {
	if c.options.As, err = parseRole(c.as); err != nil {
		return err
	}
	if c.bridge, err = c.where.open(command.Context()); err == nil {
		c.ends, err = c.bridge.Select(c.only)
	}
	return err
}

// onEveryRoute makes a subcommand act on the ends of every route, unless --route names one.
func (c *console) onEveryRoute(command *cobra.Command) *cobra.Command {
	var unlisted []protocol.Route
	command.PreRunE = func(command *cobra.Command, _ []string) (err error) {
		if c.options.As, err = parseRole(c.as); err != nil {
			return err
		}
		var opened []routeBridge
		if opened, unlisted, err = c.where.openAll(command.Context()); err != nil {
			return err
		}
		for _, route := range opened {
			ends, unknown := route.contracts.Select(c.only)
			c.ends, err = append(c.ends, ends...), cmp.Or(err, unknown)
		}
		if len(c.ends) == 0 {
			return cmp.Or(err, errors.New("no route's nodes are listed"))
		}
		// The home ledger's nodes serve every route, so a route whose own are not listed still has its Vault reached.
		if home := c.ends[0]; home.Side == protocol.Ashgrove {
			for _, route := range unlisted {
				c.ends = append(c.ends, home.For(route))
			}
		}
		unlisted = slices.DeleteFunc(unlisted, func(route protocol.Route) bool {
			return c.only != "" && c.only != protocol.Brindle.String() && !strings.EqualFold(c.only, route.Name)
		})
		return nil
	}
	run := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		var left error
		if len(unlisted) > 0 {
			left = fmt.Errorf("the Minter on %s was left out: list that ledger's nodes in a table [route.NAME] of --config, or name one route with --route",
				strings.Join(protocol.Network(unlisted).Names(), " and "))
		}
		return errors.Join(run(command, args), left)
	}
	return command
}

// task is a subcommand that runs whatever build returns.
func (c *console) task(use, summary string, args cobra.PositionalArgs, build func(args []string) (admin.Task, error)) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: summary, Args: args, PreRunE: c.open,
		RunE: func(command *cobra.Command, args []string) error {
			task, err := build(args)
			if err != nil {
				return err
			}
			if err := c.prepare(command); err != nil {
				return err
			}
			return admin.Run(command.Context(), task, c.options)
		},
	}
}

// prepare completes the options, and unlocks the key if there is anything to sign.
func (c *console) prepare(command *cobra.Command) (err error) {
	c.options.Out, c.options.UntilFinal = command.OutOrStdout(), c.options.Wait
	if !c.send {
		return nil
	}
	key := cmp.Or(c.key, c.where.key)
	if key.Validate() != nil {
		return errors.New("--send needs --keystore and --password-file, or a [key] in --config")
	}
	c.options.Key, err = keys.Open(key)
	return err
}

func (c *console) requireBoth(action string) error {
	if c.only != "" {
		return usageError(fmt.Errorf("%s is of both ends: leave out --only", action))
	}
	return nil
}

// requireOne guards the settings that depend on a ledger's blocks, and so are rarely right for both.
func (c *console) requireOne() error {
	if c.only == "" {
		return usageError(errors.New("this setting differs between the ledgers: name one with --only"))
	}
	return nil
}

// requireLedger guards the settings that only one ledger has.
func (c *console) requireLedger(side protocol.Side) error {
	if !slices.Contains(c.ends, c.bridge[side]) {
		return usageError(fmt.Errorf("only %s has this setting: leave out --only", side))
	}
	return nil
}

func (c *console) refusal(name, summary string, isRefused bool) *cobra.Command {
	return c.task(name+" ADDRESS...", summary, cobra.MinimumNArgs(1), func(args []string) (admin.Task, error) {
		recipients, err := parseAddresses(args...)
		return admin.SetRefused(c.bridge, recipients, isRefused), cmp.Or(err, c.requireLedger(protocol.Brindle))
	})
}

func (c *console) addresses(name, summary string, build func([]common.Address) admin.Task) *cobra.Command {
	return c.task(name+" ADDRESS...", summary, cobra.MinimumNArgs(1), func(args []string) (admin.Task, error) {
		addresses, err := parseAddresses(args...)
		if err != nil {
			return nil, err
		}
		return build(addresses), nil
	})
}

func (c *console) status() *cobra.Command {
	return &cobra.Command{
		Use: "status", Short: "Show every route's settings, roles and scheduled changes", Args: cobra.NoArgs, PreRunE: c.open,
		RunE: func(command *cobra.Command, _ []string) error {
			return admin.Status(command.Context(), c.ends, command.OutOrStdout())
		},
	}
}

func (c *console) pause() *cobra.Command {
	var command *cobra.Command
	command = c.task("pause", "Stop every route's deliveries and new transfers, and wait until that is final; the guardian's key or a monitor's will do", cobra.NoArgs,
		func([]string) (admin.Task, error) {
			// SECURITY: a reorg can drop a pause, and only a command that is still running sends it again.
			c.options.Wait = c.options.Wait || !command.Flags().Changed("wait")
			if !command.Flags().Changed("as") {
				c.options.As = admin.Admin
			}
			return admin.Pause(c.ends), nil
		})
	return command
}

func (c *console) handOver() *cobra.Command {
	var move admin.Move
	command := c.task("hand-over SUCCESSOR.toml ENDORSEMENT-FILE...", "Put the successor into service: first the Minter, and then the Vault (timelocked)",
		cobra.MinimumNArgs(2), func(args []string) (_ admin.Task, err error) {
			if move.To, err = configfile.LoadDeployment(args[0]); err != nil {
				return nil, err
			}
			move.From = c.bridge
			endorsements, err := readEndorsements(args[1:])
			return move.HandOver(c.ends, endorsements), err
		})
	registerValidBefore(command, &move.ValidBefore)
	return command
}

func (c *console) caps() *cobra.Command {
	var (
		daily, burst  protocol.Amount
		refillSeconds uint32
	)
	command := c.task("caps", "Lower the caps at once, or raise them (timelocked)", cobra.NoArgs,
		func([]string) (admin.Task, error) {
			if daily == 0 && burst == 0 && refillSeconds == 0 {
				return nil, usageError(errors.New("give --daily, --burst or --refill-seconds, above zero: to stop the bridge, pause it"))
			}
			return admin.Caps(c.ends, bindings.CapLimits{Daily: uint64(daily), Burst: uint64(burst), RefillSeconds: refillSeconds}), nil
		})
	command.Flags().TextVar(&daily, "daily", daily, "the most `dollars` in any 24 hours; 0 keeps the cap")
	command.Flags().TextVar(&burst, "burst", burst, "the most `dollars` at once; 0 keeps the cap")
	command.Flags().Uint32Var(&refillSeconds, "refill-seconds", 0, "how long a spent burst takes to come back; 0 keeps the time")
	return command
}

func (c *console) confirmations() *cobra.Command {
	return c.task("confirmations LANE0,LANE1,LANE2", "Set the confirmations that later transfers from a ledger need (timelocked)", cobra.ExactArgs(1),
		func(args []string) (admin.Task, error) {
			wanted, err := parseByLane[uint32](args[0])
			return admin.SetConfirmations(c.ends, wanted), cmp.Or(err, c.requireOne())
		})
}

func (c *console) checkpointSize() *cobra.Command {
	return c.task("checkpoint-size ENTRIES", "Set the most entries that one delivery to a ledger must take (timelocked)", cobra.ExactArgs(1),
		func(args []string) (admin.Task, error) {
			size, err := parseNumber[uint32](args[0])
			return admin.SetCheckpointSize(c.ends, size), cmp.Or(err, c.requireOne())
		})
}

func (c *console) payoutRules() *cobra.Command {
	var (
		gas     uint32
		probe   bool
		command *cobra.Command
	)
	command = c.task("payout-rules", "Set how the Escrow calls the token (timelocked)", cobra.NoArgs, func([]string) (admin.Task, error) {
		if command.Flags().Changed("probe") {
			return admin.SetPayoutRules(c.bridge, gas, &probe), c.requireLedger(protocol.Ashgrove)
		}
		return admin.SetPayoutRules(c.bridge, gas, nil), c.requireLedger(protocol.Ashgrove)
	})
	command.Flags().Uint32Var(&gas, "gas", 0, "the gas that the token gets for each payout (default: as now)")
	command.Flags().BoolVar(&probe, "probe", false, "whether the Escrow pays itself to tell a refused recipient from a stopped token (default: as now)")
	command.MarkFlagsOneRequired("gas", "probe")
	return command
}

func (c *console) terms() *cobra.Command {
	var (
		change          admin.Terms
		fees, recipient string
	)
	command := c.task("terms", "Set the least transfer, the fees or their recipient (timelocked)", cobra.NoArgs, func([]string) (admin.Task, error) {
		if change.Minimum == 0 && fees+recipient == "" {
			return nil, usageError(errors.New("give --fees-gwei, --fee-recipient or a --minimum above zero"))
		}
		if fees != "" {
			byLane, err := parseByLane[uint64](fees)
			if err != nil {
				return nil, err
			}
			change.FeesGwei = &byLane
		}
		if recipient != "" {
			addresses, err := parseAddresses(recipient)
			if err != nil {
				return nil, err
			}
			change.FeeRecipient = addresses[0]
		}
		return admin.SetTerms(c.ends, change), nil
	})
	command.Flags().TextVar(&change.Minimum, "minimum", change.Minimum, "the least transfer, in `dollars`; 0 keeps the minimum")
	command.Flags().StringVar(&fees, "fees-gwei", "", "each lane's fee in gwei of the ledger's native token, as `LANE0,LANE1,LANE2` (default: as now)")
	command.Flags().StringVar(&recipient, "fee-recipient", "", "the `address` that collects the fees (default: as now)")
	command.Flags().BoolVar(&change.Force, "force", false, "lower a fee although the end is paused or has been repaired")
	command.MarkFlagsOneRequired("minimum", "fees-gwei", "fee-recipient")
	return command
}

func parseByLane[T uint32 | uint64](text string) (numbers [protocol.Lanes]T, err error) {
	fields := strings.Split(text, ",")
	if len(fields) != len(numbers) {
		return numbers, usageError(fmt.Errorf("%q must be %d numbers with commas between them, one for each lane", text, len(numbers)))
	}
	for lane := 0; lane < len(numbers) && err == nil; lane++ {
		numbers[lane], err = parseNumber[T](fields[lane])
	}
	return numbers, err
}

func parseNumber[T uint32 | uint64](text string) (T, error) {
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil || uint64(T(number)) != number {
		return 0, usageError(fmt.Errorf("%q is not a whole number from 0 to %d", text, ^T(0)))
	}
	return T(number), nil
}
