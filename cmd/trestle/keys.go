package main

import (
	"fmt"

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
	show := func(use, summary string, get func(keys.Config) (keys.Key, error)) *cobra.Command {
		return &cobra.Command{
			Use: use, Short: summary, Args: cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error {
				config, err := loadKeyTable(path, *isSponsor)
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

// loadKeyTable ignores the rest of the file, which cannot be complete before the keys exist.
func loadKeyTable(path string, isSponsor bool) (keys.Config, error) {
	var file struct {
		Key        keys.Config `toml:"key"`
		SponsorKey keys.Config `toml:"sponsor_key"`
	}
	text, err := fsutil.ReadText(path)
	if err != nil {
		return file.Key, err
	}
	if err = toml.Unmarshal(text, &file); err == nil {
		if isSponsor {
			file.Key = file.SponsorKey
		}
		err = file.Key.Validate()
	}
	if err != nil {
		return file.Key, fmt.Errorf("%s: %w", path, err)
	}
	configfile.Resolve(path, file.Key.Files()...)
	return file.Key, nil
}
