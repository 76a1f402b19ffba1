package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/tools/admin"
	"trestle.example/trestle/protocol"
)

func (c *console) recoveryCommands() []*cobra.Command {
	return []*cobra.Command{
		c.resume(), c.repair(), c.refill(), c.claims(),
		c.task("rebook", "Book the backed token's supply, after someone other than the bridge has changed it (timelocked)", cobra.NoArgs,
			func([]string) (admin.Task, error) { return admin.Rebook(c.bridge), nil }),
		c.task("wind-down", "Stop deposits and minting for good, after a loss that nobody makes good (timelocked)", cobra.NoArgs,
			func([]string) (admin.Task, error) { return admin.WindDown(c.bridge), c.requireBoth("a wind-down") }),
		c.task("share-loss TOTAL ENDORSEMENT-FILE...", "In a wind-down, pay every claim the same share from now on (timelocked)", cobra.MinimumNArgs(2),
			func(args []string) (admin.Task, error) {
				total, err := parseTotal(args[0])
				if err != nil {
					return nil, err
				}
				endorsements, err := readEndorsements(args[1:])
				return admin.ShareLoss(c.bridge, total, endorsements), err
			}),
	}
}

func (c *console) resume() *cobra.Command {
	var force bool
	command := c.task("resume", "Start again, if the audit finds the bridge sound", cobra.NoArgs,
		func([]string) (admin.Task, error) { return admin.Resume(c.bridge, c.ends, force), nil })
	command.Flags().BoolVar(&force, "force", false, "go on if the audit cannot be made or has a doubt, or a cure is not final; a fault still stops it")
	return command
}

func (c *console) refill() *cobra.Command {
	var force bool
	command := c.task("refill", "Book the dollars that have been sent to the Escrow to make a loss good", cobra.NoArgs,
		func([]string) (admin.Task, error) { return admin.Refill(c.bridge, force), nil })
	command.Flags().BoolVar(&force, "force", false, "go on while a debt is wrong, so that no repair takes a repeated payout out of it")
	return command
}

func (c *console) repair() *cobra.Command {
	var (
		repair admin.Repair
		check  bool
	)
	command := c.task("repair", "Correct both ledgers' records after a forgery or a deep reorg (timelocked)", cobra.NoArgs,
		func([]string) (admin.Task, error) { return repair.Task(), c.requireBoth("a repair") })
	command.Flags().BoolVar(&repair.Force, "force", false, "plan even if the ledgers cannot tell whether some transfer has been carried out")
	command.Flags().BoolVar(&repair.NoRefill, "no-refill", false, "leave the Escrow short, for a loss that a wind-down will share")
	command.Flags().BoolVar(&repair.KeepFees, "keep-fees", false, "do not raise the fees, because no reorg has dropped a delivered transfer")
	command.Flags().BoolVar(&check, "check", false, "only verify that the scheduled repair is the one that the ledgers give")
	run := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		if repair.Bridge = c.bridge; !check {
			return run(command, args)
		}
		match, err := repair.Check(command.Context())
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), match)
		}
		return err
	}
	return command
}

func (c *console) claims() *cobra.Command {
	return &cobra.Command{
		Use: "claims", Short: "In a wind-down, show the total of all claims, which the signers must endorse", Args: cobra.NoArgs, PreRunE: c.open,
		RunE: func(command *cobra.Command, _ []string) error {
			claims, err := admin.ReadClaims(command.Context(), c.bridge)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "%s\n%s\n", claims, claims.Outcome())
			}
			return err
		},
	}
}

func parseTotal(text string) (total protocol.Amount, err error) {
	if err = total.UnmarshalText([]byte(text)); err != nil {
		err = usageError(fmt.Errorf("the total must be in dollars, as `trestle admin claims` prints it: %w", err))
	}
	return total, err
}
