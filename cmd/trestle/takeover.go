package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/tools/admin"
	"trestle.example/trestle/protocol"
)

func (c *console) takeover() *cobra.Command {
	var audit auditFile
	handOver := c.task("hand-over ENDORSEMENT-FILE...", "Give the dollars and the right to mint to the new bridge, which opens it", cobra.ArbitraryArgs,
		func(args []string) (admin.Task, error) {
			takeover, err := audit.takeover(c.bridge)
			if err != nil {
				return nil, err
			}
			endorsements, err := readEndorsements(args)
			return takeover.HandOver(c.ends, endorsements), err
		})
	audit.register(handOver)

	command := &cobra.Command{
		Use:   "takeover",
		Short: "Take over a bridge of version 1",
		Long:  "These commands take the NEW bridge's deployment file, which names the old ends. docs/runbooks/takeover.md has the steps.",
	}
	command.AddCommand(
		c.task("close", "Verify the new contracts, and have both old ends refuse new transfers for good (timelocked)", cobra.NoArgs,
			func([]string) (admin.Task, error) {
				return admin.Takeover{Bridge: c.bridge}.Close(), c.requireBoth("a closing")
			}),
		c.task("drained", "Succeed only if both old ends are closed and drained, with finality", cobra.NoArgs,
			func([]string) (admin.Task, error) { return admin.Takeover{Bridge: c.bridge}.Drained(), nil }),
		handOver,
	)
	return command
}

func (e *endorser) takeover() *cobra.Command {
	var audit auditFile
	command := &cobra.Command{
		Use: "takeover TAKEOVER.toml", Short: "Attest that a bridge of version 1 is drained, and that the one which takes it over is genuine",
		Args: cobra.ExactArgs(1),
		PreRunE: func(_ *cobra.Command, args []string) error {
			return e.openWith(func(own string) (protocol.Network, error) { return loadTakeover(args[0], own, e.route) })
		},
		RunE: func(command *cobra.Command, _ []string) error {
			takeover, err := audit.takeover(e.bridge)
			if err != nil {
				return err
			}
			notes, statements, err := takeover.Statements(command.Context(), e.ends)
			if err != nil {
				return err
			}
			for _, note := range notes {
				fmt.Fprintln(command.OutOrStdout(), note)
			}
			return e.endorse(command, statements)
		},
	}
	audit.register(command)
	return command
}

// loadTakeover returns the signer's own network with a takeover's file for one route. That must be the old bridge, or already the new one.
func loadTakeover(path, ownPath, route string) (protocol.Network, error) {
	network, err := configfile.LoadNetwork(ownPath)
	if err != nil && (network == nil || !errors.Is(err, protocol.ErrVersion1)) {
		return nil, err
	}
	own, err := network.Route(route)
	if err != nil {
		return nil, usageError(err)
	}
	takeover, err := configfile.LoadDeployment(path)
	if old, _ := takeover.TakenOver(); err == nil && own.Identity() != old.Identity() && own.Identity() != takeover.Identity() {
		err = fmt.Errorf("%s does not take over the bridge in %s, which is this signer's", path, ownPath)
	}
	network[slices.Index(network.Names(), own.Name)].Deployment = takeover
	return network, err
}

// auditFile is the value of --audit.
type auditFile string

func (f *auditFile) register(command *cobra.Command) {
	command.Flags().StringVar((*string)(f), "audit", "", "the `file` that version 1's \"trestle audit --json\" printed once the old bridge was drained")
}

func (f *auditFile) takeover(bridge admin.Bridge) (takeover admin.Takeover, err error) {
	if takeover.Bridge = bridge; *f != "" {
		takeover.Audit, err = version1.ReadAudit(string(*f))
	}
	return takeover, err
}
