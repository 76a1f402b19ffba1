package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/admin"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/protocol"
)

// console is the flags that all of admin's subcommands share, and what they lead to.
type console struct {
	where   bridgeFlags
	only    string
	send    bool
	key     keys.Config
	options admin.Options

	bridge admin.Bridge
	ends   []*admin.End
}

func adminCommand() *cobra.Command {
	c := new(console)
	command := &cobra.Command{
		Use:   "admin",
		Short: "Pause, resume, change caps and signers, and repair",
		Long: "Each command shows what it would do, and does nothing more unless given --send or --calldata.\n" +
			"For a timelocked change, the same command gives notice, and executes when run again after the timelock.",
	}
	flags := command.PersistentFlags()
	c.where.register(flags)
	flags.StringVar(&c.only, "only", "", "act on one `ledger`, ashgrove or brindle, not on both")
	flags.BoolVar(&c.send, "send", false, "sign and send the transactions")
	flags.BoolVar(&c.options.Calldata, "calldata", false, "print the transactions, for a multisig to send")
	flags.BoolVar(&c.options.Wait, "wait", false, "wait for timelocks and finality, and finish the job")
	flags.StringVar(&c.key.Keystore, "keystore", "", "the encrypted key `file` that --send signs with")
	flags.StringVar(&c.key.PasswordFile, "password-file", "", "the `file` that holds its password")
	flags.Uint64Var(&c.options.MaxFeeGwei, "max-fee-gwei", 5_000, "the most to offer for a unit of gas")
	command.MarkFlagsMutuallyExclusive("send", "calldata")

	command.AddCommand(
		c.status(), c.pause(), c.resume(), c.caps(), c.rotate(), c.repair(), c.cancel(), c.terms(), c.handOver(),
		c.addresses("add-monitor", "Let accounts pause the bridge",
			func(a []common.Address) admin.Task { return admin.SetMonitors(c.ends, a, true) }),
		c.addresses("remove-monitor", "Take away accounts' right to pause",
			func(a []common.Address) admin.Task { return admin.SetMonitors(c.ends, a, false) }),
		c.addresses("refuse", "Have Brindle refund deposits to these recipients",
			func(a []common.Address) admin.Task { return admin.SetRefused(c.bridge, a, true) }),
		c.addresses("allow", "Have Brindle credit refused recipients again",
			func(a []common.Address) admin.Task { return admin.SetRefused(c.bridge, a, false) }),
	)
	return command
}

func (c *console) open(command *cobra.Command, _ []string) (err error) {
	if c.bridge, err = c.where.open(command.Context()); err == nil {
		c.ends, err = c.bridge.Ends(c.only)
	}
	return err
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
			if c.send {
				key := cmp.Or(c.key, c.where.key)
				if key.Validate() != nil {
					return errors.New("--send needs --keystore and --password-file, or a [key] in --config")
				}
				if c.options.Key, err = keys.Open(key); err != nil {
					return err
				}
			}
			c.options.Out = command.OutOrStdout()
			return admin.Run(command.Context(), task, c.options)
		},
	}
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
		Use: "status", Short: "Show each end's settings and scheduled calls", Args: cobra.NoArgs, PreRunE: c.open,
		RunE: func(command *cobra.Command, _ []string) error {
			return admin.Status(command.Context(), c.ends, command.OutOrStdout())
		},
	}
}

func (c *console) pause() *cobra.Command {
	return c.task("pause", "Stop deliveries and new transfers; a monitor's key will do", cobra.NoArgs,
		func([]string) (admin.Task, error) { return admin.Pause(c.ends), nil })
}

func (c *console) resume() *cobra.Command {
	var force bool
	command := c.task("resume", "Start again, if the audit finds the bridge sound", cobra.NoArgs,
		func([]string) (admin.Task, error) { return admin.Resume(c.bridge, c.ends, force), nil })
	command.Flags().BoolVar(&force, "force", false, "skip the audit")
	return command
}

func (c *console) caps() *cobra.Command {
	var daily, burst protocol.Amount
	command := c.task("caps", "Lower the caps at once, or raise them (timelocked)", cobra.NoArgs,
		func([]string) (admin.Task, error) {
			if daily == 0 && burst == 0 {
				return nil, errors.New("give --daily or --burst, above zero: to stop the bridge, pause it")
			}
			return admin.Caps(c.ends, daily, burst), nil
		})
	command.Flags().TextVar(&daily, "daily", daily, "the most `dollars` in any 24 hours; 0 keeps the cap")
	command.Flags().TextVar(&burst, "burst", burst, "the most `dollars` at once, refilled in 40 s; 0 keeps the cap")
	return command
}

func (c *console) rotate() *cobra.Command {
	var (
		remove, add []string
		change      admin.Rotation
	)
	command := c.task("rotate", "Change the signers (timelocked)", cobra.NoArgs, func([]string) (_ admin.Task, err error) {
		if change.Remove, err = parseAddresses(remove...); err == nil {
			change.Add, err = parseAddresses(add...)
		}
		return admin.Rotate(c.ends, change), err
	})
	command.Flags().StringSliceVar(&remove, "remove", nil, "the `addresses` of the signers that go")
	command.Flags().StringSliceVar(&add, "add", nil, "the `addresses` of those that come")
	command.Flags().Uint8Var(&change.Threshold, "threshold", 0, "the signatures that a delivery needs (default: as now)")
	command.MarkFlagsOneRequired("remove", "add", "threshold")
	return command
}

func (c *console) repair() *cobra.Command {
	var check bool
	command := c.task("repair", "Put both inboxes back on the true history (timelocked)", cobra.NoArgs, func([]string) (admin.Task, error) {
		if c.only != "" {
			return nil, errors.New("a repair is of both ends: leave out --only")
		}
		return admin.Repair(c.bridge), nil
	})
	command.Flags().BoolVar(&check, "check", false, "only verify that the scheduled repair is the one that the ledgers give")
	run := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		if !check {
			return run(command, args)
		}
		calls, err := admin.CheckRepair(command.Context(), c.bridge)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "The scheduled repairs are exactly the %d calls that the ledgers give.\n", calls)
		}
		return err
	}
	return command
}

func (c *console) cancel() *cobra.Command {
	return c.task("cancel ID", "Withdraw a scheduled call", cobra.ExactArgs(1), func(args []string) (admin.Task, error) {
		var id common.Hash
		if err := id.UnmarshalText([]byte(args[0])); err != nil {
			return nil, fmt.Errorf("%q is not a notice's ID, as `trestle admin status` lists them", args[0])
		}
		return admin.Cancel(c.ends, id), nil
	})
}

func (c *console) terms() *cobra.Command {
	var (
		minimum protocol.Amount
		feeWei  uint64
	)
	command := c.task("terms", "Set the least transfer and the fee (timelocked)", cobra.NoArgs,
		func([]string) (admin.Task, error) { return admin.SetTerms(c.ends, minimum, feeWei), nil })
	command.Flags().TextVar(&minimum, "minimum", minimum, "the least transfer, in `dollars`")
	command.Flags().Uint64Var(&feeWei, "fee-wei", 0, "the fee for each transfer, in the ledger's own coin")
	command.MarkFlagsRequiredTogether("minimum", "fee-wei")
	return command
}

func (c *console) handOver() *cobra.Command {
	command := c.addresses("hand-over", "Make another account the admin (timelocked)",
		func(a []common.Address) admin.Task { return admin.HandOver(c.ends, a[0]) })
	command.Use, command.Args = "hand-over ADDRESS", cobra.ExactArgs(1)
	return command
}
