package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/internal/plumbing/keys"
	_ "trestle.example/trestle/kms/awskms"    // for [key.aws_kms]
	_ "trestle.example/trestle/kms/googlekms" // for [key.google_kms]
)

func keysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "keys",
		Short: "Make a key on the machine that will use it, and show its address",
		Long: "Both commands act on the [key] table of any of Trestle's files, and print the address alone.\n" +
			"The address is all that anybody else ever needs. A key in a KMS is made with the cloud's own tools.",
	}
	var path string
	command.PersistentFlags().StringVar(&path, "config", "", "the TOML `file` whose [key] is meant")
	_ = command.MarkPersistentFlagRequired("config")
	isSponsor := command.PersistentFlags().Bool("sponsor", false, "act on a gateway's [sponsor_key] instead")
	isOnward := command.PersistentFlags().Bool("onward", false, "act on a coordinator's [onward.key] instead")
	route := command.PersistentFlags().String("route", "", "act on the key in [route.`NAME`] instead")
	command.MarkFlagsMutuallyExclusive("onward", "route")
	show := func(use, summary string, get func(keys.Config) (keys.Key, error)) *cobra.Command {
		return &cobra.Command{
			Use: use, Short: summary, Args: cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error {
				config, err := loadKeyTable(path, *route, *isSponsor, *isOnward)
				if err != nil {
					return err
				}
				key, err := get(config)
				if err == nil {
					fmt.Fprintln(command.OutOrStdout(), key.Address())
				}
				return err
			},
		}
	}
	command.AddCommand(
		show("new", "Make the keystore and its password, or the key in the hardware module; it never replaces one", keys.Create),
		show("address", "Unlock the key, and print its address", keys.Open))
	return command
}

// keyTables are the keys at the top of a file, or in one of its routes' tables.
type keyTables struct {
	Key        keys.Config `toml:"key"`
	SponsorKey keys.Config `toml:"sponsor_key"`
}

// keysOfFile is all that is read of a file here, since the rest cannot be complete before the keys exist.
type keysOfFile struct {
	keyTables
	Onward keyTables            `toml:"onward"`
	Routes map[string]keyTables `toml:"route"`
}

func loadKeyTable(path, route string, isSponsor, isOnward bool) (keys.Config, error) {
	var file keysOfFile
	text, err := fsutil.ReadText(path)
	if err != nil {
		return keys.Config{}, err
	}
	if err := toml.Unmarshal(text, &file); err != nil {
		return keys.Config{}, fmt.Errorf("%s: %w", path, err)
	}
	tables, isKnown := file.Routes[strings.ToLower(route)]
	if isOnward {
		tables = file.Onward
	} else if route == "" {
		tables = file.keyTables
	} else if !isKnown {
		return keys.Config{}, fmt.Errorf("%s has no [route.%s]; it has the routes %v", path, route, slices.Sorted(maps.Keys(file.Routes)))
	}
	key := tables.Key
	if isSponsor {
		key = tables.SponsorKey
	}
	if err := key.Validate(); err != nil {
		return key, fmt.Errorf("%s: %w", path, err)
	}
	configfile.Resolve(path, key.Files()...)
	return key, nil
}
