package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/services/signer"
	"trestle.example/trestle/internal/tools/admin"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// endorser holds the flags and connections that endorse's subcommands share.
type endorser struct {
	path, only, route string
	sign              bool
	minBlock          transfer.Heights

	config signer.Config
	bridge admin.Bridge
	ends   []*admin.Contract
}

func endorseCommand() *cobra.Command {
	e := new(endorser)
	command := &cobra.Command{
		Use:   "endorse",
		Short: "As a signer, approve a move to a successor, a takeover, the claims in a wind-down, or the replacement of the admin or the guardian",
		Long: "It reads the signer's own nodes, shows what it would endorse, and signs only if given --sign.\n" +
			"It sends nothing and may run beside the signer. Give its output to whoever asked for the endorsement.",
	}
	command.PersistentFlags().StringVar(&e.path, "config", "signer.toml", "the signer's TOML configuration `file`")
	command.PersistentFlags().StringVar(&e.only, "only", "", "endorse for one `ledger` of the route, not for both")
	registerRoute(command.PersistentFlags(), &e.route)
	command.PersistentFlags().BoolVar(&e.sign, "sign", false, "sign with the signer's key, and print the signatures")
	registerLeastBlocks(command.PersistentFlags(), &e.minBlock)
	command.AddCommand(e.handOver(), e.takeover(), e.claims(), e.replace())
	return command
}

func (e *endorser) open(*cobra.Command, []string) error {
	return e.openWith(configfile.LoadNetwork)
}

// openWith connects to a route of the network that load returns, given the path of the signer's own network or deployment file.
func (e *endorser) openWith(load func(path string) (protocol.Network, error)) (err error) {
	if e.config, err = signer.LoadConfig(e.path); err != nil {
		return err
	}
	network, err := load(e.config.Deployment)
	if err != nil {
		return err
	}
	route, err := network.Route(e.route)
	if err != nil {
		return usageError(err)
	}
	least, err := leastBlocks(e.minBlock, network, e.route)
	if err != nil {
		return err
	}
	served, err := e.config.Routes.Served(network, e.config.Brindle)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(served, func(one configfile.Served[signer.NodeConfig]) bool { return one.Name == route.Name })
	if i < 0 {
		return fmt.Errorf("%s has no table [route.%s], so this signer does not serve that route; name another with --route", e.path, route.Name)
	}
	e.bridge = admin.NewBridge(network, route,
		ethrpc.DialQuorum(route.Ashgrove.ChainID, e.config.Ashgrove.URLs...), ethrpc.DialQuorum(route.Brindle.ChainID, served[i].Table.URLs...))
	// The nodes are held to the limit at which the signer itself abstains.
	for side, nodes := range [...]signer.NodeConfig{e.config.Ashgrove, served[i].Table} {
		e.bridge[side].Fresh = audit.Bounds{MaxAge: nodes.MaxHeadAge.Duration, MinBlock: least[route.Name][side]}
	}
	if e.ends, err = e.bridge.Select(e.only); err != nil {
		return usageError(err)
	}
	return nil
}

func (e *endorser) handOver() *cobra.Command {
	var move admin.Move
	command := &cobra.Command{
		Use: "hand-over SUCCESSOR.toml", Short: "Attest that a successor is genuine: first the Minter's, and once that has taken over, the Vault's",
		Args: cobra.ExactArgs(1), PreRunE: e.open,
		RunE: func(command *cobra.Command, args []string) (err error) {
			if move.To, err = configfile.LoadDeployment(args[0]); err != nil {
				return err
			}
			move.From = e.bridge
			notes, statements, err := move.Statements(command.Context(), e.ends)
			if err != nil {
				return err
			}
			for _, note := range notes {
				fmt.Fprintln(command.OutOrStdout(), note)
			}
			if e.sign && !move.IsInUse() {
				return errors.New("this signer would stop at the handover: first make the successor's file its route's deployment, and restart it")
			}
			return e.endorse(command, statements)
		},
	}
	registerValidBefore(command, &move.ValidBefore)
	return command
}

func (e *endorser) claims() *cobra.Command {
	return &cobra.Command{
		Use: "claims TOTAL", Short: "Attest the total of all claims in a wind-down, if the signer's own nodes give the same",
		Args: cobra.ExactArgs(1), PreRunE: e.open,
		RunE: func(command *cobra.Command, args []string) error {
			total, err := parseTotal(args[0])
			if err != nil {
				return err
			}
			claims, err := admin.ReadClaims(command.Context(), e.bridge)
			if err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), claims)
			statement, err := claims.Statement(total)
			if err != nil {
				return err
			}
			return e.endorse(command, []admin.Statement{statement})
		},
	}
}

func (e *endorser) replace() *cobra.Command {
	var replacement admin.Replacement
	command := &cobra.Command{
		Use: "replace ROLE OWNER", Short: "Approve an account in place of a stolen admin or a rogue guardian",
		Args: cobra.ExactArgs(2), PreRunE: e.open,
		RunE: func(command *cobra.Command, args []string) (err error) {
			if replacement.Role, replacement.Owner, err = parseRoleAndAddress(args); err != nil {
				return err
			}
			statements, err := replacement.Statements(command.Context(), e.ends)
			if err != nil {
				return err
			}
			return e.endorse(command, statements)
		},
	}
	registerValidBefore(command, &replacement.ValidBefore)
	registerExecutors(command, &replacement.Executors)
	return command
}

func (e *endorser) endorse(command *cobra.Command, statements []admin.Statement) error {
	out := command.OutOrStdout()
	for _, statement := range statements {
		fmt.Fprintf(out, "%s: %s, as of %s\n", e.bridge[statement.Side], statement.Summary, statement.AsOf)
	}
	switch {
	case len(statements) == 0:
		fmt.Fprintln(out, "Nothing to do.")
		return nil
	case !e.sign:
		fmt.Fprintln(out, "Nothing was signed. Add --sign to do it.")
		return nil
	}
	key, err := keys.Open(e.config.Key)
	if err != nil {
		return err
	}
	for _, statement := range statements {
		var signature protocol.Signature
		if signature, err = statement.Sign(key); err != nil {
			return err
		}
		fmt.Fprintf(out, "%s endorses that on %s: %#x\n", key.Address(), e.bridge[statement.Side], signature[:])
	}
	return nil
}
