package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/admin"
	"trestle.example/trestle/internal/configfile"
	"trestle.example/trestle/internal/fsutil"
	"trestle.example/trestle/protocol"
)

func (c *console) roleCommands() []*cobra.Command {
	return []*cobra.Command{
		c.rotate(),
		c.addresses("add-monitor", "Let accounts pause the bridge",
			func(a []common.Address) admin.Task { return admin.SetMonitors(c.ends, a, true) }),
		c.addresses("remove-monitor", "Take away accounts' right to pause",
			func(a []common.Address) admin.Task { return admin.SetMonitors(c.ends, a, false) }),
		c.address("nominate-admin", "Let an account accept the admin's role (timelocked)", admin.NominateAdmin),
		c.address("set-guardian", "Change the guardian, if the present one does not object (timelocked)", admin.SetGuardian),
		c.task("accept ROLE ADDRESS", "Become the admin or the guardian, with the key of the new holder", cobra.ExactArgs(2),
			func(args []string) (admin.Task, error) {
				role, account, err := parseRoleAndAddress(args)
				return admin.Accept(c.ends, role, account), err
			}),
		c.replace(),
		c.task("withdraw ROLE", "Withdraw a proposed replacement of the admin or the guardian", cobra.ExactArgs(1),
			func(args []string) (admin.Task, error) {
				role, err := parseRole(args[0])
				return admin.Withdraw(c.ends, role), err
			}),
		c.cancel(), c.cancelAll(),
	}
}

func (c *console) address(name, summary string, build func([]*admin.Contract, common.Address) admin.Task) *cobra.Command {
	command := c.addresses(name, summary, func(a []common.Address) admin.Task { return build(c.ends, a[0]) })
	command.Use, command.Args = name+" ADDRESS", cobra.ExactArgs(1)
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

func (c *console) replace() *cobra.Command {
	var replacement admin.Replacement
	command := c.task("replace ROLE ADDRESS ENDORSEMENT-FILE...",
		"Propose to replace a stolen admin (as the guardian) or a rogue guardian (as the admin)", cobra.MinimumNArgs(3),
		func(args []string) (_ admin.Task, err error) {
			if replacement.Role, replacement.Account, err = parseRoleAndAddress(args); err != nil {
				return nil, err
			}
			endorsements, err := readEndorsements(args[2:])
			return replacement.Propose(c.ends, endorsements), err
		})
	registerValidBefore(command, &replacement)
	return command
}

func (c *console) cancel() *cobra.Command {
	return c.task("cancel ID", "Cancel a scheduled change; the guardian's key will do", cobra.ExactArgs(1), func(args []string) (admin.Task, error) {
		var id common.Hash
		if err := id.UnmarshalText([]byte(args[0])); err != nil {
			return nil, usageError(fmt.Errorf("%q is not the ID of a change, as `trestle admin status` lists them", args[0]))
		}
		return admin.Cancel(c.ends, id), nil
	})
}

func (c *console) cancelAll() *cobra.Command {
	var watch bool
	command := c.task("cancel-all", "Cancel every scheduled change and any nomination; the guardian's key will do", cobra.NoArgs,
		func([]string) (admin.Task, error) {
			if !c.send && !c.options.Calldata && c.options.SafeDir == "" {
				return admin.CancelShown(c.ends), nil
			}
			return admin.CancelAll(c.ends), nil
		})
	command.Flags().BoolVar(&watch, "watch", false, "keep cancelling whatever is scheduled, until interrupted")
	once := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		if !watch {
			return once(command, args)
		}
		if !c.send {
			return usageError(errors.New("--watch needs --send"))
		}
		err := c.prepare(command)
		if err == nil {
			admin.KeepCancelling(command.Context(), c.ends, c.options)
		}
		return err
	}
	return command
}

func (c *console) moveCommands() []*cobra.Command {
	step := func(use, summary string, args cobra.PositionalArgs, build func(admin.Move, []string) (admin.Task, error)) *cobra.Command {
		return c.task(use, summary, args, func(args []string) (admin.Task, error) {
			successor, err := configfile.LoadDeployment(args[0])
			if err != nil {
				return nil, err
			}
			return build(admin.Move{From: c.bridge, To: successor}, args[1:])
		})
	}
	return []*cobra.Command{
		step("close SUCCESSOR.toml", "Refuse new transfers for good, and name the successor (timelocked)", cobra.ExactArgs(1),
			func(move admin.Move, _ []string) (admin.Task, error) { return move.Close(), c.requireBoth("closing") }),
		step("drained SUCCESSOR.toml", "Succeed only if both ends are closed and drained, with finality", cobra.ExactArgs(1),
			func(move admin.Move, _ []string) (admin.Task, error) { return move.Drained(), nil }),
		step("hand-over SUCCESSOR.toml ENDORSEMENT-FILE...", "Give the backing and the right to mint to the successor", cobra.MinimumNArgs(2),
			func(move admin.Move, files []string) (admin.Task, error) {
				endorsements, err := readEndorsements(files)
				return move.HandOver(c.ends, endorsements), err
			}),
	}
}

func registerValidBefore(command *cobra.Command, replacement *admin.Replacement) {
	command.Flags().TimeVar(&replacement.ValidBefore, "valid-before", time.Time{}, []string{time.RFC3339},
		"the `time` at which the endorsements expire, such as 2027-01-31T12:00:00Z; everyone must give the same")
	_ = command.MarkFlagRequired("valid-before")
}

func readEndorsements(paths []string) (endorsements []protocol.Signature, err error) {
	for _, path := range paths {
		text, err := fsutil.ReadText(path)
		if err != nil {
			return nil, err
		}
		endorsements = append(endorsements, admin.FindEndorsements(text)...)
	}
	return endorsements, nil
}

func parseRole(text string) (admin.Role, error) {
	for _, role := range []admin.Role{admin.Admin, admin.Guardian} {
		if text == role.String() {
			return role, nil
		}
	}
	return 0, usageError(fmt.Errorf("%q is not a role: say admin or guardian", text))
}

func parseRoleAndAddress(args []string) (admin.Role, common.Address, error) {
	role, err := parseRole(args[0])
	if err != nil {
		return 0, common.Address{}, err
	}
	addresses, err := parseAddresses(args[1])
	if err != nil {
		return 0, common.Address{}, err
	}
	return role, addresses[0], nil
}
