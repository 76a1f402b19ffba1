package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/internal/tools/admin"
	"trestle.example/trestle/protocol"
)

func (c *console) roleCommands() []*cobra.Command {
	return []*cobra.Command{
		c.onEveryRoute(c.rotate()),
		c.addresses("add-monitor", "Let accounts pause the bridge",
			func(a []common.Address) admin.Task { return admin.SetMonitors(c.ends, a, true) }),
		c.addresses("remove-monitor", "Take away accounts' right to pause",
			func(a []common.Address) admin.Task { return admin.SetMonitors(c.ends, a, false) }),
		c.addresses("list-coordinator", "Give coordinators a share of their own in the one delivery of each block",
			func(a []common.Address) admin.Task { return admin.SetCoordinators(c.ends, a, true) }),
		c.addresses("unlist-coordinator", "Take away the share that list-coordinator gives",
			func(a []common.Address) admin.Task { return admin.SetCoordinators(c.ends, a, false) }),
		c.give("nominate-admin", "Let an account accept the admin's role (timelocked)", admin.Admin),
		c.give("set-guardian", "Change the guardian, if the present one does not object (timelocked)", admin.Guardian),
		c.newExecutor(), c.accept(), c.replace(),
		c.task("withdraw ROLE", "Withdraw a proposed replacement of the admin or the guardian", cobra.ExactArgs(1),
			func(args []string) (admin.Task, error) {
				role, err := parseRole(args[0])
				return admin.Withdraw(c.ends, role), err
			}),
		c.onEveryRoute(c.cancel()), c.onEveryRoute(c.cancelAll()),
	}
}

func (c *console) give(name, summary string, role admin.Role) *cobra.Command {
	var candidate admin.Candidate
	command := c.task(name+" OWNER", summary, cobra.ExactArgs(1), func(args []string) (_ admin.Task, err error) {
		candidate.Role, candidate.Owner, err = parseRoleAndAddress([]string{role.String(), args[0]})
		return candidate.Give(c.ends), err
	})
	registerExecutors(command, &candidate.Executors)
	return command
}

func (c *console) accept() *cobra.Command {
	var candidate admin.Candidate
	command := c.task("accept ROLE OWNER", "Become the admin or the guardian, with the key of the new holder", cobra.ExactArgs(2),
		func(args []string) (_ admin.Task, err error) {
			candidate.Role, candidate.Owner, err = parseRoleAndAddress(args)
			return candidate.Accept(c.ends), err
		})
	registerExecutors(command, &candidate.Executors)
	return command
}

func (c *console) newExecutor() *cobra.Command {
	var created admin.Executors
	command := c.task("new-executor OWNER", "Create the executors through which an account can hold a role; any key will do", cobra.ExactArgs(1),
		func(args []string) (admin.Task, error) {
			owners, err := parseAddresses(args...)
			if err != nil {
				return nil, err
			}
			return admin.NewExecutor(c.ends, owners[0], &created), nil
		})
	command.PostRun = func(command *cobra.Command, _ []string) {
		if c.send {
			fmt.Fprintf(command.OutOrStdout(), "Name them with --executor %s\n", created)
		}
	}
	return command
}

func (c *console) rotate() *cobra.Command {
	var (
		remove, add []string
		change      admin.Rotation
	)
	command := c.task("rotate", "Change the signers of every route that has them (timelocked)", cobra.NoArgs, func([]string) (_ admin.Task, err error) {
		if change.Remove, err = parseAddresses(remove...); err == nil {
			change.Add, err = parseAddresses(add...)
		}
		return admin.Rotate(c.ends, change), err
	})
	command.Flags().StringSliceVar(&remove, "remove", nil, "the `addresses` of the signers to remove")
	command.Flags().StringSliceVar(&add, "add", nil, "the `addresses` of the signers to add")
	command.Flags().Uint8Var(&change.Threshold, "threshold", 0, "the signatures that a delivery needs (default: as now)")
	command.MarkFlagsOneRequired("remove", "add", "threshold")
	return command
}

func (c *console) replace() *cobra.Command {
	var replacement admin.Replacement
	command := c.task("replace ROLE OWNER ENDORSEMENT-FILE...",
		"Propose to replace a stolen admin (as the guardian) or a rogue guardian (as the admin)", cobra.MinimumNArgs(3),
		func(args []string) (_ admin.Task, err error) {
			if replacement.Role, replacement.Owner, err = parseRoleAndAddress(args); err != nil {
				return nil, err
			}
			endorsements, err := readEndorsements(args[2:])
			return replacement.Propose(c.ends, endorsements), err
		})
	registerValidBefore(command, &replacement.ValidBefore)
	registerExecutors(command, &replacement.Executors)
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

func registerValidBefore(command *cobra.Command, validBefore *time.Time) {
	command.Flags().TimeVar(validBefore, "valid-before", time.Time{}, []string{time.RFC3339},
		"the `time` at which the endorsements expire, such as 2027-01-31T12:00:00Z; everyone must give the same")
	_ = command.MarkFlagRequired("valid-before")
}

func registerExecutors(command *cobra.Command, executors *admin.Executors) {
	command.Flags().TextVar(executors, "executor", admin.Executors{},
		"the owner's executors, as `ashgrove:ADDRESS,brindle:ADDRESS`, unless the ledgers name them already; new-executor prints this")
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
